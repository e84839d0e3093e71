"""The programs that are compared: a local cep cluster, curl, and tar over a socket."""

from __future__ import annotations

import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from measure import Command, Sample, measure_time, run_command
from nginx import LOOPBACK

NODE_COUNT = 4


@dataclass(frozen=True)
class Cluster:
    binary: Path
    directory: Path

    def build_command(self, *arguments: str | Path, config_name: str = "cluster.toml") -> Command:
        return [self.binary, "--config", self.directory / config_name, *arguments]

    def publish_version(self, version: str, path: Path, holder_count: int) -> None:
        """Publish a replica of `path` on each of `holder_count` nodes, and seal it."""
        for index in range(holder_count):
            node_directory = self.directory / f"node-{index}"
            run_command(self.build_command("publish", version, path, "--node", node_directory))
        run_command(self.build_command("seal", version))


def build_curl_command(url: str, certificate: Path, output: Path) -> Command:
    """Return a curl command that uses the same cipher as cep."""
    return [
        *("curl", "--silent", "--show-error", "--fail", "--noproxy", "*"),
        *("--cacert", certificate, "--tls13-ciphers", "TLS_AES_128_GCM_SHA256"),
        *("--output", output, url),
    ]


@contextmanager
def start_cluster(binary: Path, directory: Path) -> Iterator[Cluster]:
    try:
        run_command([binary, "cluster", "up", directory, "--nodes", str(NODE_COUNT)])
        yield Cluster(binary, directory)
    finally:
        run_command([binary, "cluster", "down", directory])


def time_tar(source: Path, output: Path) -> Sample:
    """Copy the directory `source` through a loopback TCP connection, and sync its filesystem."""
    output.mkdir()
    with (
        socket.create_server((LOOPBACK, 0)) as listener,
        socket.create_connection(listener.getsockname()) as sending,
        listener.accept()[0] as receiving,
    ):
        with measure_time() as sample:
            sender = subprocess.Popen(["tar", "-C", source, "-c", "."], stdout=sending.fileno())
            sending.close()
            subprocess.run(["tar", "-C", output, "-xB"], stdin=receiving.fileno(), check=True)
            run_command(["sync", "--file-system", output])
        sender.wait()
    return sample

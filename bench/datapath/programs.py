"""The programs that are compared: a local cep cluster, the prototype, curl, and tar."""

from __future__ import annotations

import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from measure import Command, Sample, measure_time, pin_command, run_command
from nginx import LOOPBACK

NODE_COUNT = 4
TCP_LISTEN_STATE = "0A"


@dataclass(frozen=True)
class Cluster:
    binary: Path
    directory: Path

    def build_command(self, *arguments: str | Path, config_name: str = "cluster.toml") -> Command:
        return [self.binary, "--config", self.directory / config_name, *arguments]

    def list_node_ids(self) -> list[int]:
        return [int(path.read_text().split()[0]) for path in self.directory.glob("node-*/pid")]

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
def start_cluster(binary: Path, directory: Path, cores: Sequence[int] = ()) -> Iterator[Cluster]:
    """Start nodes without caches, on `cores` if there are any."""
    command: Command = ["env", "CEP_CACHE_SIZE=0", binary, "cluster", "up", directory]
    command = [*command, "--nodes", str(NODE_COUNT)]
    try:
        run_command(pin_command(cores, command) if cores else command)
        yield Cluster(binary, directory)
    finally:
        run_command([binary, "cluster", "down", directory])


@contextmanager
def start_prototype(
    binary: Path, source: Path, directory: Path, cores: Sequence[int]
) -> Iterator[tuple[int, Command]]:
    """Serve `source` with `experiments/pipeline`. Yield its process ID and the client's command."""
    directory.mkdir()
    with socket.create_server((LOOPBACK, 0)) as listener:
        port = listener.getsockname()[1]
    settings = [f"port={port}", f"credentials={directory}"]
    command = pin_command(cores, [binary, "serve", f"path={source}", *settings])
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            entry = f"0100007F:{port:04X} 00000000:0000 {TCP_LISTEN_STATE}"
            while entry not in Path("/proc/net/tcp").read_text():
                if process.poll() is not None:
                    raise RuntimeError(f"{binary} exited with status {process.returncode}")
                time.sleep(0.05)
            yield process.pid, [binary, "fetch", "tls=rustls", *settings]
        finally:
            process.terminate()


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

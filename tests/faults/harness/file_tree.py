"""Runs `cep mount` and `cep gateway` beside a cluster of `local_cluster`."""

import contextlib
import json
import random
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from harness.local_cluster import BINARY, Cluster

MIB = 1 << 20
EXIT_TIMEOUT_S = 60
# Ignores the proxy variables of the environment.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Server:
    process: subprocess.Popen[str]
    # The fields of its JSON line.
    info: dict[str, str]


@contextlib.contextmanager
def start_server(config: Path, *arguments: object, prefix: Sequence[object] = (), log: IO[str] | None = None) -> Iterator[Server]:
    """Runs `cep ARGUMENTS` behind the command `prefix`, with `log` as its stderr. A mount is unmounted at the end."""
    command = [str(argument) for argument in (*prefix, BINARY, *arguments, "--config", config)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as process:
        info = {}
        try:
            info = json.loads(process.stdout.readline())
            yield Server(process, info)
        finally:
            if "mountpoint" in info:
                unmount(Path(info["mountpoint"]))
            process.terminate()
            try:
                process.wait(EXIT_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                process.kill()
                raise


def unmount(mountpoint: Path) -> None:
    """Detaches the mount at `mountpoint`, if there is one. A signal ends only its process."""
    subprocess.run(["fusermount3", "-u", "-z", "-q", mountpoint], check=False)


@contextlib.contextmanager
def start_mount(cluster: Cluster, *options: object, config: Path | None = None) -> Iterator[Path]:
    mountpoint = cluster.create_directory()
    with start_server(config or cluster.config, "mount", mountpoint, *options):
        yield mountpoint


@contextlib.contextmanager
def start_gateway(cluster: Cluster, *options: object, config: Path | None = None) -> Iterator[str]:
    with start_server(config or cluster.config, "gateway", *options) as server:
        yield server.info["url"]


def write_files(cluster: Cluster, files: Mapping[str, bytes]) -> Path:
    directory = cluster.create_directory()
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return directory


def create_content(length: int, seed: int = 1) -> bytes:
    return random.Random(seed).randbytes(length)


def publish_halves(cluster: Cluster, version: str, name: str, content: bytes, boundary: int) -> None:
    """Seals `version` with the file `name`. Node 0 holds the bytes before `boundary`, and node 1 the others."""
    for node_index, (start, end) in enumerate([(0, boundary), (boundary, len(content))]):
        path = write_files(cluster, {name: content[start:end]}) / name
        cluster.publish_path(version, path, node_index, "--offset", start, "--file-size", len(content))
    cluster.run_command("seal", version)


def fetch_url(url: str, headers: Mapping[str, str] | None = None, method: str = "GET") -> tuple[int, bytes]:
    """Returns the status and the body. An aborted response raises `http.client.IncompleteRead`."""
    try:
        with OPENER.open(urllib.request.Request(url, headers=dict(headers or {}), method=method), timeout=100) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def measure_call(function: Callable[[], object]) -> tuple[object, float]:
    """Returns the result or the exception of `function`, and its duration in seconds."""
    start = time.monotonic()
    try:
        result = function()
    except Exception as error:
        result = error
    return result, time.monotonic() - start


def count_sent_bytes(cluster: Cluster, node_index: int) -> int:
    """Returns the bytes that the open connections of a node have sent."""
    process_id = (cluster.cluster_directory / f"node-{node_index}" / "pid").read_text().strip()
    sockets = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout
    fields = (field for line in sockets.splitlines() if f"pid={process_id}," in line for field in line.split())
    return sum(int(field.removeprefix("bytes_sent:")) for field in fields if field.startswith("bytes_sent:"))

"""A real cluster of background processes, started with the package's own `cep` command."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import cep


def run_command(*arguments: object) -> subprocess.CompletedProcess[str]:
    """Runs `cep` with `arguments`, and fails unless it exits with 0."""
    command = [sys.executable, "-m", "cep", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, f"{command} exited with {result.returncode}: {result.stderr}"
    return result


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config = directory / "cluster.toml"
        self.client = cep.Client(self.config)
        self._version_numbers = itertools.count()

    def get_node_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}"

    def create_version_name(self) -> str:
        return f"test@v{next(self._version_numbers)}"

    def create_filesystem(self) -> cep.CepFileSystem:
        """Returns a filesystem with empty caches and statistics."""
        return cep.CepFileSystem(self.config, skip_instance_cache=True)

    def write_files(self, files: Mapping[str, bytes]) -> Path:
        """Returns a new directory with `files`."""
        directory = self.directory / "sources" / str(next(self._version_numbers))
        for name, content in files.items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_bytes(content)
        return directory

    def publish_path(self, path: Path, nodes: Sequence[int] = (0,)) -> str:
        """Publishes `path` on each of `nodes` as a new sealed version, and returns its name."""
        version = self.create_version_name()
        for node in nodes:
            self.client.publish(version, path, self.get_node_directory(node))
        self.client.seal(version)
        return version

    def publish_files(self, files: Mapping[str, bytes], nodes: Sequence[int] = (0,)) -> str:
        return self.publish_path(self.write_files(files), nodes)

    def publish_thirds(self, name: str, content: bytes) -> str:
        """Publishes one third of the file `name` on each of the nodes 0, 1 and 2."""
        version, size = self.create_version_name(), len(content)
        for node in range(3):
            start, end = size * node // 3, size * (node + 1) // 3
            path = self.write_files({name: content[start:end]}) / name
            node_directory = self.get_node_directory(node)
            self.client.publish(version, path, node_directory, offset=start, file_size=size)
        self.client.seal(version)
        return version

    def send_signal(self, process_name: str, number: signal.Signals) -> None:
        """After `SIGSTOP` it waits, since the threads run until one has taken the signal."""
        process_id = int((self.directory / process_name / "pid").read_text())
        os.kill(process_id, number)
        while number == signal.SIGSTOP and _has_running_thread(process_id):
            time.sleep(0.005)


def _has_running_thread(process_id: int) -> bool:
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if path.read_text().rpartition(")")[2].split()[0] not in "TtZX":
                return True
    return False


@contextlib.contextmanager
def start_cluster(
    directory: Path, node_count: int = 3, options: Sequence[object] = ()
) -> Iterator[LocalCluster]:
    """Runs a cluster with one scheduler. `options` go to `cep cluster up`."""
    try:
        run_command("cluster", "up", directory, "--schedulers", 1, "--nodes", node_count, *options)
        yield LocalCluster(directory)
    finally:
        run_command("cluster", "down", directory)

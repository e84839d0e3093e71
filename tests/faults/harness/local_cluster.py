"""A cluster of `cep cluster up` on loopback, for Python clients."""

from __future__ import annotations

import contextlib
import itertools
import os
import signal
import subprocess
import tempfile
from pathlib import Path

BINARY = Path(os.environ.get("CEP_BINARY", "target/release/cep")).resolve()


class Cluster:
    """The processes of `cep cluster up` on loopback. `directory` also holds the test's inputs."""

    def __init__(self, directory, scheduler_count, node_count):
        self.directory, self.cluster_directory = directory, directory / "cluster"
        self.config = self.cluster_directory / "cluster.toml"
        self.options = ["--schedulers", scheduler_count, "--nodes", node_count]
        self.version_numbers = itertools.count(1)
        self.paused_names = set()

    def run_command(self, *arguments, check=True):
        command = [str(argument) for argument in (BINARY, *arguments)]
        environment = {**os.environ, "CEP_CONFIG": str(self.config)}
        result = subprocess.run(command, capture_output=True, text=True, timeout=170, env=environment)
        assert not (check and result.returncode), f"cep {arguments[0]}: {result.stderr[-400:]}"
        return result

    def start_processes(self):
        """Start every process that does not run, and wait until all are ready."""
        self.run_command("cluster", "up", self.cluster_directory, *self.options)

    def stop_processes(self):
        for name in list(self.paused_names):
            with contextlib.suppress(ProcessLookupError):
                self.send_signal(name, signal.SIGCONT)
        self.run_command("cluster", "down", self.cluster_directory, check=False)

    def send_signal(self, name, number):
        os.kill(int((self.cluster_directory / name / "pid").read_text()), number)
        (self.paused_names.add if number == signal.SIGSTOP else self.paused_names.discard)(name)

    def create_directory(self):
        return Path(tempfile.mkdtemp(dir=self.directory))

    def publish_path(self, version, path, node_index, *options):
        node_directory = self.cluster_directory / f"node-{node_index}"
        self.run_command("publish", version, path, "--node", node_directory, *options)

    def create_version(self, path, node_indexes=(0,)):
        """Publish `path` on each of `node_indexes`, seal it, and return the version's name."""
        version = f"ocean@v{next(self.version_numbers)}"
        for node_index in node_indexes:
            self.publish_path(version, path, node_index)
        self.run_command("seal", version)
        return version


@contextlib.contextmanager
def start_cluster(scheduler_count=1, node_count=1):
    """Yield a running cluster, and point `CEP_CONFIG` to it."""
    with tempfile.TemporaryDirectory(prefix="cep-python-") as directory:
        cluster = Cluster(Path(directory), scheduler_count, node_count)
        try:
            cluster.start_processes()
            os.environ["CEP_CONFIG"] = str(cluster.config)
            yield cluster
        finally:
            cluster.stop_processes()

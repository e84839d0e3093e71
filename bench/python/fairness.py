"""Times small requests beside a long job, and two jobs that share nothing. See README.md."""

import argparse
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import cep

MIB = 1 << 20
NODE_BYTES_PER_S = 25_000_000
# Each file is on two nodes. `other` shares no node with the rest.
FILE_NODES = {"long": (0, 1), "small": (0, 1), "other": (2, 3)}
FILE_BYTES_PER_S = 2 * NODE_BYTES_PER_S
SMALL_FILE_BYTES = 512 * MIB
OTHER_DURATION_S = 4
WORKER_COUNT = 16
# The interface and the size of each kind of small request.
KINDS = {
    "read-1MiB": ("read", MIB),
    "get-64KiB": ("get", 64 << 10),
    "get-1MiB": ("get", MIB),
    "get-20MB": ("get", 20_000_000),
}
FAULTS = ["none", "kill-leader", "pause-leader", "kill-holder", "pause-holder"]
FAULT_DELAY_S = 2


@dataclass
class Cluster:
    binary: Path
    directory: Path
    contents: dict[str, bytes]

    def get_config(self, name: str) -> Path:
        return self.directory / f"{name}.toml"

    def run_command(self, *arguments: object, config: str = "cluster", job: str = "") -> bytes:
        variables = {
            "CEP_CONFIG": str(self.get_config(config)),
            "CEP_JOB": job,
            "CEP_CACHE_SIZE": "0",
        }
        command = [str(argument) for argument in (self.binary, *arguments)]
        result = subprocess.run(
            command, env=os.environ | variables, capture_output=True, check=False
        )
        assert result.returncode == 0, (
            f"{command} exited with {result.returncode}: {result.stderr!r}"
        )
        return result.stdout

    def start_processes(self) -> None:
        self.run_command("cluster", "up", self.directory, "--upload-limit", NODE_BYTES_PER_S)

    def download_range(self, name: str, start: int, length: int, config: str, job: str) -> float:
        """Checks the output of one `cep get`, and returns the time at which that has ended."""
        with tempfile.TemporaryDirectory(dir=self.directory.parent) as directory:
            output = Path(directory, "output")
            arguments = ["get", "data@v1", name, "--range", f"{start}:{length}", "--output", output]
            self.run_command(*arguments, config=config, job=job)
            ended_at = time.monotonic()
            assert output.read_bytes() == self.contents[name][start : start + length]
        return ended_at

    def run_job(self, name: str) -> float:
        """Downloads the file `name` in disjoint parts, and returns the makespan."""
        length, started_at = len(self.contents[name]) // WORKER_COUNT, time.monotonic()

        def download_part(index: int) -> float:
            job = "" if name == "long" else name
            return self.download_range(name, index * length, length, "cluster", job)

        with ThreadPoolExecutor(WORKER_COUNT) as executor:
            return max(executor.map(download_part, range(WORKER_COUNT))) - started_at

    @contextlib.contextmanager
    def inject_fault(self, fault: str) -> Iterator[None]:
        """Starts `fault` after `FAULT_DELAY_S`, and repairs it at the exit."""
        if fault == "none":
            yield
            return
        action, target = fault.split("-")
        leader = json.loads(self.run_command("status", "--json"))["leader"]
        pid = int(
            (self.directory / (leader if target == "leader" else "node-1") / "pid").read_text()
        )
        number = signal.SIGKILL if action == "kill" else signal.SIGSTOP
        timer = threading.Timer(FAULT_DELAY_S, os.kill, (pid, number))
        timer.start()
        try:
            yield
        finally:
            timer.join()
            if action == "pause":
                os.kill(pid, signal.SIGCONT)
            self.start_processes()


@contextlib.contextmanager
def start_cluster(binary: Path, directory: Path, duration_s: float) -> Iterator[Cluster]:
    sizes = {
        "long": int(duration_s * FILE_BYTES_PER_S),
        "small": SMALL_FILE_BYTES,
        "other": OTHER_DURATION_S * FILE_BYTES_PER_S,
    }
    contents = {name: os.urandom(size) for name, size in sizes.items()}
    cluster = Cluster(binary, directory / "cluster", contents)
    try:
        cluster.start_processes()
        issue = ["credential", "issue", "--role", "reader", "--name", "guest"]
        cluster.run_command(*issue, "--output", cluster.get_config("guest"))
        for name, nodes in FILE_NODES.items():
            (directory / name).write_bytes(contents[name])
            for node in nodes:
                node_directory = cluster.directory / f"node-{node}"
                cluster.run_command(
                    "publish", "data@v1", directory / name, "--node", node_directory
                )
        cluster.run_command("seal", "data@v1")
        yield cluster
    finally:
        cluster.run_command("cluster", "down", cluster.directory)


def create_requester(cluster: Cluster, kind: str, relation: str) -> Callable[[], float]:
    """Returns a function that makes one small request, and returns its duration."""
    interface, length = KINDS[kind]
    config = "guest" if relation == "credential" else "cluster"
    job = "small" if relation == "job" else ""
    starts = range(0, SMALL_FILE_BYTES - length, length)
    remaining_starts = itertools.cycle(random.sample(starts, len(starts)))
    client = cep.Client(cluster.get_config(config), job=job) if interface == "read" else None

    def make_request() -> float:
        start, started_at = next(remaining_starts), time.monotonic()
        if client is None:
            return cluster.download_range("small", start, length, config, job) - started_at
        content = client.read("data@v1/small", start, start + length)
        duration_s = time.monotonic() - started_at
        assert content == cluster.contents["small"][start : start + length]
        return duration_s

    return make_request


def measure_small_requests(
    cluster: Cluster, kind: str, relation: str, fault: str, alone_s: float
) -> None:
    make_request, length = create_requester(cluster, kind, relation), KINDS[kind][1]
    durations = []
    with ThreadPoolExecutor(1) as executor, cluster.inject_fault(fault):
        job = executor.submit(cluster.run_job, "long")
        time.sleep(1)
        while not job.done():
            durations.append(make_request())
            time.sleep(0.02)
    durations.sort()
    fair_s = length / (FILE_BYTES_PER_S / (4 if fault.endswith("holder") else 2))
    limit_s = 1.5 * fair_s + (0.2 if fault == "none" else 2.2)
    p50, p99 = (durations[int(quantile * len(durations))] for quantile in (0.5, 0.99))
    expected_s = alone_s * (1 + len(durations) * length / len(cluster.contents["long"]))
    loss = f"{job.result() / expected_s - 1:+.1%}" if fault == "none" else "-"
    print(
        f"{kind:10} {relation:10} {fault:12} {len(durations):4} requests:"
        f" p50 {p50:.3f} s, p99 {p99:.3f} s, max {durations[-1]:.3f} s, limit {limit_s:.3f} s;"
        f" long job {job.result():.1f} s, loss {loss}",
        flush=True,
    )


def measure_independent_jobs(cluster: Cluster, long_alone_s: float) -> None:
    alone_s = cluster.run_job("other")
    with ThreadPoolExecutor(1) as executor:
        job = executor.submit(cluster.run_job, "long")
        time.sleep(1)
        beside_s = cluster.run_job("other")
    print(
        f"independent jobs: {alone_s:.2f} s and {long_alone_s:.2f} s alone;"
        f" {beside_s / alone_s - 1:+.1%} and {job.result() / long_alone_s - 1:+.1%} together",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=Path("target/release/cep"))
    add("--directory", default="/dev/shm", help="the parent of the cluster and of the outputs")
    add("--duration", type=float, default=10, help="the seconds that the long job needs alone")
    add("--kinds", nargs="*", choices=KINDS, default=list(KINDS))
    add("--faults", nargs="+", choices=FAULTS, default=["none"])
    relations = ["credential", "job", "none"]
    add(
        "--relations",
        nargs="+",
        choices=relations,
        default=["credential"],
        help="what differs from the long job",
    )
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        start_cluster(arguments.binary.resolve(), Path(directory), arguments.duration) as cluster,
    ):
        alone_s = cluster.run_job("long")
        measure_independent_jobs(cluster, alone_s)
        for fault, relation, kind in itertools.product(
            arguments.faults, arguments.relations, arguments.kinds
        ):
            measure_small_requests(cluster, kind, relation, fault, alone_s)


if __name__ == "__main__":
    main()

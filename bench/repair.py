"""Times the automatic repair of one dead node, and a job beside it. See README.md."""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

FILE_BYTES = 4 << 20
REPAIR_DELAY_S = 2
POLL_INTERVAL_S = 0.2


@dataclass
class Cluster:
    binary: Path
    directory: Path
    node_count: int
    bytes_per_s: int

    def run_command(self, *arguments: object, **variables: str) -> bytes:
        variables |= {"CEP_CONFIG": str(self.directory / "cluster.toml"), "CEP_CACHE_SIZE": "0"}
        command = [str(argument) for argument in (self.binary, *arguments)]
        return subprocess.check_output(command, env=os.environ | variables, stderr=subprocess.PIPE)

    def start_processes(self) -> None:
        rate = str(self.bytes_per_s)
        options = ["--nodes", self.node_count, "--upload-limit", rate]
        self.run_command("cluster", "up", self.directory, *options, CEP_DOWNLOAD_LIMIT=rate)

    def get_process_id(self, index: int) -> int:
        return int((self.directory / f"node-{index}/pid").read_text())

    def count_read_bytes(self, indexes: range) -> int:
        paths = (Path(f"/proc/{self.get_process_id(index)}/io") for index in indexes)
        return sum(int(path.read_text().split()[1]) for path in paths)

    def wait_for_deficit(self, has_deficit: bool) -> int:
        """Returns the bytes below the target, once there are some or none."""
        while True:
            versions = json.loads(self.run_command("status", "--json"))["versions"]
            byte_count: int | None = versions[0]["below_target_bytes"] if versions else None
            if byte_count is not None and (byte_count > 0) == has_deficit:
                return byte_count
            time.sleep(POLL_INTERVAL_S)

    def kill_node(self, index: int) -> int:
        """Returns the bytes that lack a copy, at the time when their repair may start."""
        os.kill(self.get_process_id(index), signal.SIGKILL)
        lost_bytes = self.wait_for_deficit(True)
        time.sleep(REPAIR_DELAY_S)
        return lost_bytes

    def time_job(self, contents: dict[str, bytes]) -> float:
        """Has one worker for each node download that node's directory, and checks the outputs."""
        with tempfile.TemporaryDirectory(dir=self.directory.parent) as directory:

            def download_directory(index: int) -> None:
                self.run_command("get", "ocean@v1", index, "--output", f"{directory}/{index}")

            start = time.monotonic()
            with ThreadPoolExecutor(self.node_count) as executor:
                list(executor.map(download_directory, range(self.node_count)))
            duration = time.monotonic() - start
            for name, content in contents.items():
                assert Path(directory, name).read_bytes() == content, name
            return duration


def publish_files(cluster: Cluster, file_count: int) -> dict[str, bytes]:
    contents, generator = {}, random.Random(1)
    for index in range(cluster.node_count):
        root = cluster.directory.parent / f"files-{index}"
        (root / str(index)).mkdir(parents=True)
        for name in (f"{index}/{number}" for number in range(file_count)):
            contents[name] = generator.randbytes(FILE_BYTES)
            (root / name).write_bytes(contents[name])
        node = cluster.directory / f"node-{index}"
        cluster.run_command("publish", "ocean@v1", root, "--node", node)
    cluster.run_command("seal", "ocean@v1")
    return contents


def measure_repair(cluster: Cluster, file_count: int) -> dict[str, float]:
    contents = publish_files(cluster, file_count)
    cluster.run_command("dataset", "set", "ocean", "--copies=2", f"--repair-after={REPAIR_DELAY_S}")
    cluster.wait_for_deficit(False)
    survivors = range(1, cluster.node_count)
    initial_bytes = cluster.count_read_bytes(survivors)
    lost_bytes, start = cluster.kill_node(0), time.monotonic()
    cluster.wait_for_deficit(False)
    repair_s = time.monotonic() - start
    figures = {
        "repair_s": repair_s,
        "repair_over_bound": repair_s / (lost_bytes / len(survivors) / cluster.bytes_per_s),
        "read_over_lost": (cluster.count_read_bytes(survivors) - initial_bytes) / lost_bytes,
        "job_alone_s": cluster.time_job(contents),
    }
    # A higher target keeps every node repairing for the whole job.
    cluster.run_command("dataset", "set", "ocean", "--copies=3")
    time.sleep(REPAIR_DELAY_S)
    return figures | {"job_beside_repair_s": cluster.time_job(contents)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/cep")
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--files-per-node", type=int, default=24)
    parser.add_argument("--bytes-per-s", type=int, default=2_000_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        root = Path(directory, "cluster")
        cluster = Cluster(arguments.binary, root, arguments.nodes, arguments.bytes_per_s)
        cluster.start_processes()
        try:
            print(json.dumps(measure_repair(cluster, arguments.files_per_node)))
        finally:
            cluster.run_command("cluster", "down", root)


if __name__ == "__main__":
    main()

"""A dataset with `--readers` has 16,000 small versions without a parent. The oldest 6,000 are removed, a reader
is added, and all schedulers restart.

Expected: there is a leader within 15 s of the restart, so a download succeeds.
With `CONTROL=1` the dataset has no list of readers.
"""

import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import cep
from harness.local_cluster import BINARY, start_cluster
from harness.recorder import enter_namespaces, use_memory_filesystem
from harness.script import IS_CONTROL, get_parameter, run_reproduction

VERSION_COUNT = get_parameter("VERSION_COUNT", 16_000)
REMOVED_COUNT = get_parameter("REMOVED_COUNT", 6000)
LEADER_TIMEOUT_S, TOLERANCE_S = 15, 3


def find_violations() -> Iterator[str]:
    os.environ.update(TOKIO_WORKER_THREADS="2", CEP_CACHE_SIZE="0")
    enter_namespaces()
    use_memory_filesystem()
    with start_cluster(scheduler_count=3, node_count=1) as cluster:
        client, path = cep.Client(str(cluster.config)), cluster.directory / "step.bin"
        path.write_bytes(bytes(100))

        def publish_version(index: int) -> None:
            client.publish(f"ocean@v{index}", str(path), str(cluster.cluster_directory / "node-0"))
            client.seal(f"ocean@v{index}")

        started_at = time.monotonic()
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(publish_version, range(VERSION_COUNT)))
            print(f"sealed after {time.monotonic() - started_at:.0f} s")
            if not IS_CONTROL:
                cluster.run_command("dataset", "set", "ocean", "--readers", "reader")
            list(pool.map(lambda index: cluster.run_command("rm", f"ocean@v{index}"), range(REMOVED_COUNT)))
        if not IS_CONTROL:
            cluster.run_command("dataset", "set", "ocean", "--readers", "reader,alice")
        print(f"removed after {time.monotonic() - started_at:.0f} s")
        print("size of the log:", (cluster.cluster_directory / "scheduler-0" / "log").stat().st_size)

        for index in range(3):
            cluster.send_signal(f"scheduler-{index}", signal.SIGKILL)
        time.sleep(1)
        started_at = time.monotonic()
        start = subprocess.Popen([BINARY, "cluster", "up", cluster.cluster_directory], stdout=subprocess.DEVNULL)
        statuses, arguments = [], ["get", f"ocean@v{VERSION_COUNT - 1}", "--output", cluster.directory / "output"]
        while 0 not in statuses and time.monotonic() < started_at + 100:
            statuses.append(cluster.run_command(*arguments, check=False).returncode)
        duration_s = time.monotonic() - started_at
        start.wait()
        print(f"exit statuses of the download: {statuses}, the last after {duration_s:.1f} s")
        if duration_s > LEADER_TIMEOUT_S + TOLERANCE_S:
            yield f"the schedulers have served no request for {duration_s:.0f} s after their start"


run_reproduction(find_violations)

"""A read from a healthy holder waits for, or fails with, a concurrent read of a lost file. Control: it starts 0.5 s later."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

# 1 MB in more than 32 MiB of leaves, which is a scheduled read.
PATTERNS = [(0, 4, 200, 250_000)]


def check_pair(options):
    client, barrier = cep.Client(**options), threading.Barrier(2)

    def read_file(name):
        client.stat(f"ocean@v1/{name}")
        barrier.wait()
        if IS_CONTROL and name == "healthy":
            time.sleep(0.5)
        started_at = time.monotonic()
        try:
            result = len(client.read_patterns(f"ocean@v1/{name}", PATTERNS))
        except cep.CepError as error:
            result = error
        return result, time.monotonic() - started_at

    with ThreadPoolExecutor(2) as pool:
        (result, duration), _ = pool.map(read_file, ["healthy", "lost"])
    message = f"with {options}, the healthy file gave {result!r} after {duration:.1f} s"
    print(message)
    return message if result != 1_000_000 or duration > 15 else None


def find_violations():
    with start_cluster(node_count=2) as cluster:
        for node_index, name in enumerate(["healthy", "lost"]):
            path = cluster.create_directory() / name
            path.write_bytes(os.urandom(50_000_000))
            cluster.publish_path("ocean@v1", path, node_index)
        cluster.run_command("seal", "ocean@v1")
        cluster.send_signal("node-1", signal.SIGKILL)
        with ThreadPoolExecutor(6) as pool:
            futures = []
            for options in [{"wait_for_holders": 20}, {}, {"stall_timeout": 10}] * 2:
                futures.append(pool.submit(check_pair, options))
                time.sleep(0.5)
            return list(filter(None, (future.result() for future in futures)))


run_reproduction(find_violations)

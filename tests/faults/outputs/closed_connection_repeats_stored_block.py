"""A fast transfer receives and counts a block twice if its source closes while that block is being stored.

Trigger: plain use. Streams of one file relay to each other above 100 MB/s, and each exits when it is complete.
Expected: received_bytes == requested_bytes (B3, G3).
Failure: status 0 with received_bytes 1 to 2 MiB above requested_bytes. A fast source has two connections. The first
that ends waits only for its own store tasks, and `drop_pulls` then releases the accepted pulls of the other too.
CONTROL=1 passes --no-relay, so that no source closes.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, pin_to_cores, wait_until
from harness.reports import start_stream
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(1), generate_bytes(100 * MIB) * 4
prefix = pin_to_cores(0, 1, 2, 3)
cluster.add_holder("holder", prefix=prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
deadline, excess_counts = time.monotonic() + 90, []


def repeat_stream(window):
    while time.monotonic() < deadline and not any(excess_counts):
        run = start_stream(cluster, "data@v1", data, f"--window={window}", *["--no-relay"] * IS_CONTROL, prefix=prefix)
        subprocess.run(["cat"], stdin=run.process.stdout, stdout=subprocess.DEVNULL, check=True)
        assert run.process.wait() == 0, f"status {run.process.returncode}"
        wait_until(run.get_summary, "last line")
        excess_counts.append(run.get_summary()["received_bytes"] - len(data))


with ThreadPoolExecutor(6) as pool:
    list(pool.map(repeat_stream, ["8MiB", "8MiB", "16MiB", "16MiB", "256MiB", "256MiB"]))
print(f"{len(excess_counts)} streams; received_bytes above requested_bytes: {[x for x in excess_counts if x]}")
sys.exit(int(any(excess_counts)))

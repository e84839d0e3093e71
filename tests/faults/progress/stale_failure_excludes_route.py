"""A stream exits with 3 although its route works, if that route is a node that it could not reach earlier.

Trigger: a stream is cut off from the holder of its first part for about 28 s, and the second holder carries that part.
After 21 s without a fault, the stream is cut off from the second holder. CONTROL=1 omits the first partition.
Expected: status 0, through the first holder. Failure, in some runs: status 3.
"""

import sys
import time

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_until
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, first_host, second_host, worker_host = Cluster(), generate_bytes(32 * MIB), Host(), Host(), Host()
cluster.add_holder("first", "--upload-limit=1MB", prefix=first_host.prefix)
cluster.add_holder("second", prefix=second_host.prefix)
cluster.publish_parts("data@v1", data, [("first", 0, 12 * MIB), ("second", 12 * MIB, len(data))])
if not IS_CONTROL:
    drop_packets(first_host.prefix, f"ip saddr {worker_host.address}")
run = start_stream(cluster, "data@v1", data, "--window=8MiB", prefix=worker_host.prefix)
time.sleep(19)
consumed = run.process.stdout.read(13 * MIB)
assert len(consumed) == 13 * MIB, "the first partition ended the stream"
restore_packets(first_host.prefix)
time.sleep(21)
drop_packets(second_host.prefix, f"ip saddr {worker_host.address}")
partitioned_at = time.monotonic()
consumed += run.process.stdout.read()
wait_until(lambda: run.ended_at, "last line")
print(f"status {run.process.wait()}: {describe_run(run, partitioned_at)}")
sys.exit(int(run.process.returncode != 0 or consumed != data))

"""A node that a worker could not reach earlier never carries its bytes, so a later partition gives status 3.

Trigger: a stream is cut off from the 3 holders of its first part, which the holder of the second part carries. That
partition ends. 30 s later the stream is cut off from the holder of the second part.
Expected: status 0, through the 3 other nodes.
Failure: status 3, because the leader still takes them for unreachable. CONTROL=1 omits the first partition.
"""

import sys
import time

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_until
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, first_host, second_host, worker_host = Cluster(), generate_bytes(16 * MIB), Host(), Host(), Host()
names = [f"first-{index}" for index in range(3)]
for name in names:
    cluster.add_holder(name, prefix=first_host.prefix)
cluster.add_holder("second", prefix=second_host.prefix)
cluster.publish_parts("data@v1", data, [*((name, 0, MIB) for name in names), ("second", MIB, len(data))])
if not IS_CONTROL:
    drop_packets(first_host.prefix, f"ip saddr {worker_host.address}")
run = start_stream(cluster, "data@v1", data, "--window=8MiB", prefix=worker_host.prefix)
consumed = run.process.stdout.read(2 * MIB)
assert len(consumed) == 2 * MIB, f"the first partition ended the stream: {describe_run(run, run.started_at)}"
restore_packets(first_host.prefix)
time.sleep(30)
drop_packets(second_host.prefix, f"ip saddr {worker_host.address}")
partitioned_at = time.monotonic()
consumed += run.process.stdout.read()
wait_until(lambda: run.ended_at, "last line")
print(f"status {run.process.wait()}: {describe_run(run, partitioned_at)}")
sys.exit(int(run.process.returncode != 0 or consumed != data))

"""A holder that serves only short requests and reaches no scheduler must keep its lease.

Trigger: the only holder is cut off from the schedulers and from one worker. Other requests, of under 3 s, complete from it.
Expected: that worker exits with 4, since the holder delivers bytes to others.
CONTROL=1 has one long request in place of the short ones.
"""

import sys
import time

from harness.packets import drop_packets
from harness.recorder import BRIDGE_ADDRESS, MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, holder_host, reader_host, worker_host = Cluster(), generate_bytes(24 * MIB), Host(), Host(), Host()
cluster.add_holder("holder", "--upload-limit=400kB", prefix=holder_host.prefix)
cluster.publish_parts("data@1", data, [("holder", 0, len(data))])
drop_packets(holder_host.prefix, f"ip saddr {BRIDGE_ADDRESS}")
for host in (holder_host, reader_host):
    worker_host.partition_from(host)
time.sleep(8)
run, length = cluster.start_get("data@1", "output", data, "--stall-timeout=40s", prefix=worker_host.prefix), 1000
if IS_CONTROL:
    length = len(data)
while not run.get_summary():
    name = f"output-{len(cluster.runs)}"
    reader = cluster.start_get("data@1", name, data[:length], f"--range=0:{length}", prefix=reader_host.prefix)
    wait_for_runs([reader], 90)
    assert reader.verify_output(), "the holder has not served the other host"
    time.sleep(1)
print(describe_run(run, run.started_at))
sys.exit(int(run.get_summary()["state"] != "retry"))

"""A stream stalls with `no_source` although it reaches every holder.

Trigger: 48 holders with 1 MiB each lose their path to the schedulers. A worker reaches both them and the leader.
Expected: a stream with a window of 2 MiB has no stall; a download of the same bytes takes 7 s.
Failure: 7 MiB in 150 s, with `no_source` stalls. Holders beyond the window take the 8 slots for direct pulls.
CONTROL=1 leaves out the partition.
"""

import os
import sys
import threading
import time

from harness.packets import drop_packets
from harness.recorder import BRIDGE_ADDRESS, MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, list_events, start_stream
from harness.script import IS_CONTROL

HOLDER_COUNT = 48

enter_namespaces()
os.environ["TOKIO_WORKER_THREADS"] = "1"
cluster, data, rack_host = Cluster(), generate_bytes(HOLDER_COUNT * MIB), Host()
parts = [(f"holder-{index}", index * MIB, (index + 1) * MIB) for index in range(HOLDER_COUNT)]
for name, _, _ in parts:
    cluster.add_holder(name, prefix=rack_host.prefix)
cluster.publish_parts("data@v1", data, parts)
if not IS_CONTROL:
    drop_packets(rack_host.prefix, f"ip saddr {BRIDGE_ADDRESS}")
time.sleep(10)
run = start_stream(cluster, "data@v1", data, "--window", "2MiB", prefix=Host().prefix)
threading.Thread(target=run.process.stdout.raw.readall, daemon=True).start()
wait_for_runs([run], 130)
print(describe_run(run, run.started_at))
is_complete = run.get_summary().get("state") == "complete"
sys.exit(int(bool(not is_complete or list_events(run, "stalled") or run.list_reports())))

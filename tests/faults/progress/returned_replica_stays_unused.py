"""A replica whose path returns after that of another one is never used again by a running download.

Trigger: a worker is cut off from both holders of a version. The path to the slow one returns after 22 s, and that to
the fast one 12 s later.
Expected: the download completes from the fast holder within 60 s of its return.
Failure: it continues at the rate of the slow holder. CONTROL=1 keeps the path to the slow holder.
"""

import sys
import time

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, wait_for_acknowledgements
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, slow_host, fast_host, worker_host = Cluster(), generate_bytes(128 * MIB), Host(), Host(), Host()
cluster.add_holder("slow", "--upload-limit=500kB", prefix=slow_host.prefix)
cluster.add_holder("fast", "--upload-limit=10MB", prefix=fast_host.prefix)
cluster.publish_parts("data@v1", data, [(name, 0, len(data)) for name in ("slow", "fast")])
run = cluster.start_get("data@v1", "output", data, "--wait-for-holders=2m", prefix=worker_host.prefix)
wait_for_acknowledgements([run])
time.sleep(2)
for host in [fast_host] if IS_CONTROL else [fast_host, slow_host]:
    drop_packets(host.prefix, f"ip saddr {worker_host.address}")
time.sleep(22)
restore_packets(slow_host.prefix)
time.sleep(12)
restore_packets(fast_host.prefix)
returned_at, sent_bytes = time.monotonic(), fast_host.read_counters()[1]
wait_for_runs([run], 60)
print(f"since its return, the fast holder sent {fast_host.read_counters()[1] - sent_bytes} bytes")
print(describe_run(run, returned_at))
sys.exit(int(not run.verify_output()))

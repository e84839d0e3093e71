"""A worker that cannot reach the caches waits 2.3 s for each of them in turn, although the holder is idle.

Trigger: 48 MiB of one holder (100 Mbit/s, 4 s) are cached on 24 idle nodes of another rack. One worker is then cut
off from that rack. It reaches the holder and the schedulers.
Expected: "A failed source is replaced at once"; the download completes from the holder within seconds.
Failure: 54 s, and 111 s with 48 caches.
CONTROL=1 has the same partition, but no cached bytes.
"""

import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

CACHE_COUNT = get_parameter("CACHE_COUNT", 24)

enter_namespaces()
cluster, data, holder_host, rack_host = Cluster(), generate_bytes(48 * MIB), Host(), Host()
add_holders(cluster, ["holder"], prefix=holder_host.prefix)
add_holders(cluster, [f"idle-{index}" for index in range(CACHE_COUNT)], prefix=rack_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
holder_host.limit_upload("100mbit")
for index in range(0 if IS_CONTROL else 2):
    wait_for_runs([cluster.start_get("data@v1", f"warmup-{index}", data)], 60)
    time.sleep(2.5)
assert IS_CONTROL or rack_host.read_counters()[0] > len(data) / 2, "the idle nodes have cached too little"
worker_host = Host()
worker_host.partition_from(rack_host)
run = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
wait_for_runs([run], get_parameter("TIMEOUT_S", 35))
print(describe_run(run, run.started_at))
sys.exit(int(not run.verify_output()))

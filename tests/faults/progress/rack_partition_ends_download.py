"""A worker that is cut off from a rack of holders exits with 3, although as many other nodes can carry its bytes.

Trigger: the worker cannot reach 40 holders, which have 2 copies of each part. 40 idle nodes reach both sides.
Expected: status 0 within 240 s.
Failure: status 3 after about 2 minutes, with a small share of the bytes.
CONTROL=1 has no partition.
"""

import sys

from harness.recorder import Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

HOLDER_COUNT, PART_BYTES = get_parameter("HOLDER_COUNT", 40), get_parameter("PART_BYTES", 630_000)

enter_namespaces()
cluster, data, rack_host, worker_host = Cluster(), generate_bytes(HOLDER_COUNT * PART_BYTES), Host(), Host()
names = [f"holder-{index}" for index in range(HOLDER_COUNT)]
add_holders(cluster, names, prefix=rack_host.prefix)
add_holders(cluster, [f"idle-{index}" for index in range(HOLDER_COUNT)], prefix=Host().prefix)
parts = [(names[i - copy], i * PART_BYTES, (i + 1) * PART_BYTES) for i in range(HOLDER_COUNT) for copy in range(2)]
cluster.publish_parts("data@v1", data, parts)
if not IS_CONTROL:
    worker_host.partition_from(rack_host)
run = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
wait_for_runs([run], 240)
print(describe_run(run, run.started_at))
sys.exit(int(run.get_summary().get("state") != "complete" or not run.verify_output()))

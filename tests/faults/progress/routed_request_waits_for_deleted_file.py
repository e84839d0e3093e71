"""A routed request waits 60 s for bytes that its running holder no longer has.

Trigger: a worker cannot reach the only holder, another node carries its bytes, and one of the two parts is deleted.
Expected: status 3 within 30 s of the last byte. CONTROL=1 has no partition.
"""

import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, holder_host, worker_host = Cluster(), generate_bytes(8 * MIB), Host(), Host()
cluster.add_holder("holder", "--upload-limit=400kB", prefix=holder_host.prefix)
cluster.add_holder("idle")
cluster.publish_parts("data@v1", data, [("holder", 0, 4 * MIB), ("holder", 4 * MIB, len(data))])
(cluster.directory / f"data@v1-{4 * MIB}-{len(data)}.part").unlink()
if not IS_CONTROL:
    worker_host.partition_from(holder_host)
run = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
wait_for_runs([run], 120)
received_at = next(x["seen_at"] for x in run.events if x.get("received_bytes") == 4 * MIB)
print(f"last byte at {received_at - run.started_at:.1f} s, {describe_run(run, run.started_at)}")
sys.exit(int(run.started_at + run.get_duration() > received_at + 30))

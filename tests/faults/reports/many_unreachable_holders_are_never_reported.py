"""A small request is never reported if the worker is cut off from more holders than it has connections.

Trigger: a worker needs 100 bytes from each of 300 holders. A firewall drops its packets to them; all reach the schedulers.
Expected: a report within 30 s of its first attempt.
CONTROL=1 requests the bytes of only 50 of those holders.
"""

import sys

from harness.recorder import Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import count_reported_bytes, describe_run
from harness.scale import add_holders, publish_columns
from harness.script import IS_CONTROL, get_parameter

HOLDER_COUNT, COLUMN_BYTES, RANGE_BYTES = get_parameter("HOLDER_COUNT", 300), 64 << 10, get_parameter("RANGE_BYTES", 100)
RANGE_COUNT = 50 if IS_CONTROL else HOLDER_COUNT

enter_namespaces()
cluster, holder_host, worker_host = Cluster(), Host(), Host()
names = [f"holder-{index}" for index in range(HOLDER_COUNT)]
for start in range(0, HOLDER_COUNT, 50):
    add_holders(cluster, names[start : start + 50], prefix=holder_host.prefix)
publish_columns(cluster, "data@v1", generate_bytes(HOLDER_COUNT * COLUMN_BYTES), names, COLUMN_BYTES)
worker_host.partition_from(holder_host)
option = f"--range=0:{RANGE_BYTES}:{COLUMN_BYTES}:{RANGE_COUNT}"
run = cluster.start_get("data@v1", "output", b"", "a", option, prefix=worker_host.prefix)
wait_for_runs([run], get_parameter("TIMEOUT_S", 40))
print(describe_run(run, run.started_at))
reports = [x for x in run.list_reports() if x["seen_at"] <= run.started_at + 32]
sys.exit(int(RANGE_COUNT * RANGE_BYTES not in map(count_reported_bytes, reports)))

"""Requests that wait for a busy relay exit with 3, although it has all their bytes and is serving others.

Trigger: the only holder is dead, and a complete download lingers with an upload limit of 800 kB/s. 64 workers each
request their own 768 KiB.
Expected: status 0 for all, after about 65 s.
Failure: about half exit with 3, because their turn at the relay is more than 8 s away.
CONTROL=1 leaves the holder alive with that upload limit, in place of the relay.
"""

import collections
import sys

from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.script import IS_CONTROL

WORKER_COUNT, RANGE_BYTES = 64, 768 << 10

enter_namespaces()
cluster, data, runs = Cluster(), generate_bytes(WORKER_COUNT * RANGE_BYTES), []
cluster.add_holder("holder", *(["--upload-limit=800kB"] if IS_CONTROL else []))
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
if not IS_CONTROL:
    relay = cluster.start_get("data@v1", "relay", data, "--linger=10m", "--upload-limit=800kB")
    wait_for_runs([relay], 60)
    assert relay.verify_output(), "the relay is incomplete"
    cluster.kill_server("holder")
for offset in range(0, len(data), RANGE_BYTES):
    selection = cluster.directory / f"{offset}.csv"
    selection.write_text(f"offset,length\n{offset},{RANGE_BYTES}\n")
    runs.append(cluster.start_get("data@v1", f"{offset}.out", data[offset : offset + RANGE_BYTES], "a", "--selection", selection))
wait_for_runs(runs, 180)
print(dict(collections.Counter(run.get_summary().get("state") for run in runs)))
sys.exit(int(not all(run.verify_output() for run in runs)))

"""A stream that reaches no scheduler reports files that are lost on many running holders long after 30 s.

Trigger: 60 holders have one part each. During a slow stream, all schedulers die and 48 parts are truncated.
Expected: all lost bytes are reported within 30 s.
Failure: no replica passes the damage IDs on, so the worker asks about one holder per second.
CONTROL=1 keeps one scheduler.
"""

import os
import sys
import time

from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import count_reported_bytes, describe_run, start_stream, wait_for_acknowledgements
from harness.scale import add_holders
from harness.script import IS_CONTROL

HOLDER_COUNT, INTACT_COUNT, PART_BYTES = 60, 12, 256 << 10

enter_namespaces()
os.environ["TOKIO_WORKER_THREADS"] = "1"
cluster, data = Cluster(), generate_bytes(HOLDER_COUNT * PART_BYTES)
parts = [(f"holder-{index}", index * PART_BYTES, (index + 1) * PART_BYTES) for index in range(HOLDER_COUNT)]
add_holders(cluster, [name for name, _, _ in parts])
cluster.publish_parts("data@v1", data, parts)
run = start_stream(cluster, "data@v1", data, "--window", "1MiB", "--download-limit", "50kB")
wait_for_acknowledgements([run])
for name in cluster.schedulers[int(IS_CONTROL) :]:
    cluster.kill_server(name)
for _, start, end in parts[INTACT_COUNT:]:
    os.truncate(cluster.directory / f"data@v1-{start}-{end}.part", 0)
lost_at, lost_bytes = time.monotonic(), (HOLDER_COUNT - INTACT_COUNT) * PART_BYTES
wait_for_runs([run], 70)
timely_bytes = max(count_reported_bytes(x) for x in run.events if x["seen_at"] <= lost_at + 30)
print(f"{timely_bytes} of {lost_bytes} lost bytes reported within 30 s: {describe_run(run, lost_at)}")
sys.exit(int(timely_bytes < lost_bytes))

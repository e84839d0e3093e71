"""Without a leader, files that are lost on many running holders are reported long after 30 s.

Trigger: 60 holders have one part each. During a slow stream, two of three schedulers die and 48 parts are truncated.
Expected: all lost bytes are reported within 30 s.
Failure: the worker asks only about one holder per second which bytes it lacks.
CONTROL=1 keeps the schedulers.
"""

import os
import sys
import time

from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import count_reported_bytes, list_events, start_stream
from harness.script import IS_CONTROL

HOLDER_COUNT, INTACT_COUNT, PART_BYTES = 60, 12, 256 << 10

enter_namespaces()
os.environ["TOKIO_WORKER_THREADS"] = "1"
cluster, data = Cluster(), generate_bytes(HOLDER_COUNT * PART_BYTES)
parts = [(f"holder-{index}", index * PART_BYTES, (index + 1) * PART_BYTES) for index in range(HOLDER_COUNT)]
for name, _, _ in parts:
    cluster.add_holder(name)
cluster.publish_parts("data@v1", data, parts)
run = start_stream(cluster, "data@v1", data, "--window", "1MiB", "--download-limit", "50kB")
wait_until(lambda: list_events(run, "acknowledged"), "acknowledgement")
for name in [] if IS_CONTROL else list(cluster.schedulers)[1:]:
    cluster.kill_server(name)
for _, start, end in parts[INTACT_COUNT:]:
    os.truncate(cluster.directory / f"data@v1-{start}-{end}.part", 0)
lost_at, lost_bytes = time.monotonic(), (HOLDER_COUNT - INTACT_COUNT) * PART_BYTES
wait_for_runs([run], 31)
timely_bytes = max(count_reported_bytes(x) for x in run.events if x["seen_at"] <= lost_at + 30)
print(f"{timely_bytes} of {lost_bytes} lost bytes reported within 30 s")
sys.exit(int(timely_bytes < lost_bytes))

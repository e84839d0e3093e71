"""With a healthy leader, files that are lost on many running holders are reported long after 30 s.

Trigger: 100 holders have one part each. The last 88 parts are truncated, and `cep get --dry-run` shows that the
leader knows it. A stream then starts, whose window ends before those parts.
Expected: all lost bytes are reported within 30 s of the acknowledgement, "also far beyond the window".
Failure: 8 holders are reported per 3.2 s, from 18 s on. That limit is documented only without a leader.
FAULT=delete deletes the parts, and REQUEST=download writes a file. CONTROL=1 loses only the last 8 parts.
"""

import json
import os
import sys

from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import count_reported_bytes, describe_run, list_events, start_stream
from harness.script import IS_CONTROL, get_parameter

HOLDER_COUNT, PART_BYTES = get_parameter("HOLDER_COUNT", 100), 256 << 10

enter_namespaces()
os.environ["TOKIO_WORKER_THREADS"] = "1"
cluster, data = Cluster(), generate_bytes(HOLDER_COUNT * PART_BYTES)
parts = [(f"holder-{index}", index * PART_BYTES, (index + 1) * PART_BYTES) for index in range(HOLDER_COUNT)]
for name, _, _ in parts:
    cluster.add_holder(name)
cluster.publish_parts("data@v1", data, parts)
lost_parts = parts[-8:] if IS_CONTROL else parts[12:]
for _, start, end in lost_parts:
    path = cluster.directory / f"data@v1-{start}-{end}.part"
    path.unlink() if os.environ.get("FAULT") == "delete" else os.truncate(path, 0)
lost_bytes = len(lost_parts) * PART_BYTES


def count_known_bytes():
    lines = cluster.run_command("get", "data@v1", "--dry-run", "--json", check=False).stdout.splitlines()
    return count_reported_bytes(json.loads(lines[-1]))


wait_until(lambda: count_known_bytes() >= lost_bytes, "loss in --dry-run")
if os.environ.get("REQUEST") == "download":
    run = cluster.start_get("data@v1", "output", data)
else:
    run = start_stream(cluster, "data@v1", data, "--window", "1MiB")
wait_for_runs([run], get_parameter("TIMEOUT_S", 60))
acknowledged_at = list_events(run, "acknowledged")[0]["seen_at"]
timely_bytes = max(count_reported_bytes(x) for x in run.events if x["seen_at"] <= acknowledged_at + 30)
print(f"{timely_bytes} of {lost_bytes} lost bytes reported within 30 s: {describe_run(run, acknowledged_at)}")
sys.exit(int(timely_bytes < lost_bytes))

"""Workers that are queued for a throttled holder do not learn that it has lost their file.

Trigger: 64 workers read two files from one holder behind a link of 30 kB/s, and one file is deleted.
Expected: the readers of that file report it within 30 s, and exit with 3 within 60 s. The others report nothing.
CONTROL=1 deletes nothing.
"""

import sys
import time

from harness.queues import FILES, add_slow_holder, count_violations, start_queued_workers
from harness.recorder import Cluster, enter_namespaces, wait_for_runs
from harness.script import IS_CONTROL

enter_namespaces()
cluster = Cluster()
add_slow_holder(cluster)
for name, content in FILES.items():
    (cluster.directory / name).write_bytes(content)
    cluster.publish_path("data@1", cluster.directory / name, "holder")
cluster.run_command("seal", "data@1")
runs, origin = start_queued_workers(cluster), time.monotonic()
if not IS_CONTROL:
    (cluster.directory / "b").unlink()
wait_for_runs(runs["b"], 60)
running_count = 0 if IS_CONTROL else sum(run.get_summary().get("state") not in ("unavailable", "complete") for run in runs["b"])
print(f"{running_count} readers of the deleted file have not ended")
sys.exit(int(count_violations(runs["b"], runs["a"], origin) + running_count > 0))

"""Without a leader, workers that are queued for a throttled holder do not learn that it has lost their file.

Trigger: 64 workers read two files from one holder behind a link of 30 kB/s. Two of three schedulers are killed, and one
file is deleted.
Expected: the readers of that file report it within 30 s. The others report nothing.
CONTROL=1 deletes nothing.
"""

import sys
import time

from harness.queues import FILES, REPORT_LIMIT_S, add_slow_holder, count_violations, start_queued_workers
from harness.recorder import Cluster, enter_namespaces
from harness.script import IS_CONTROL

enter_namespaces()
cluster = Cluster()
add_slow_holder(cluster)
for name, content in FILES.items():
    (cluster.directory / name).write_bytes(content)
    cluster.publish_path("data@1", cluster.directory / name, "holder")
cluster.run_command("seal", "data@1")
runs, leader = start_queued_workers(cluster), cluster.get_leader()
for name in (leader, next(name for name in cluster.schedulers if name != leader)):
    cluster.kill_server(name)
origin = time.monotonic()
if not IS_CONTROL:
    (cluster.directory / "b").unlink()
time.sleep(REPORT_LIMIT_S + 5)
sys.exit(int(count_violations(runs["b"], runs["a"], origin) > 0))

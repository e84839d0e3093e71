"""Without a leader, workers that are queued for a throttled holder do not learn that it has lost their file.

Trigger: 64 workers read two files from one holder behind a link of 30 kB/s. Two of three schedulers are killed, and one
file is deleted.
Expected: the readers of that file report it within 30 s. The others report nothing.
CONTROL=1 deletes nothing. With ABSENT_RUN_COUNT=N, the holder has earlier lost every other one of 2N further files.
"""

import sys
import time

from harness.queues import FILES, REPORT_LIMIT_S, add_slow_holder, count_violations, limit_uplink, start_queued_workers
from harness.recorder import Cluster, Host, enter_namespaces
from harness.script import IS_CONTROL, get_parameter

enter_namespaces()
cluster = Cluster()
directory = cluster.directory
if absent_run_count := get_parameter("ABSENT_RUN_COUNT", 0):
    host, directory = Host(), directory / "tree"
    cluster.add_holder("holder", prefix=host.prefix)
    directory.mkdir()
    other_files = {f"x{index:06}": b"1" for index in range(2 * absent_run_count)}
    for name, content in (FILES | other_files).items():
        (directory / name).write_bytes(content)
    cluster.publish_path("data@1", directory, "holder")
    cluster.run_command("seal", "data@1")
    for name in list(other_files)[::2]:
        (directory / name).unlink()
    time.sleep(5)
    limit_uplink(host)
else:
    add_slow_holder(cluster)
    for name, content in FILES.items():
        (directory / name).write_bytes(content)
        cluster.publish_path("data@1", directory / name, "holder")
    cluster.run_command("seal", "data@1")
runs, leader = start_queued_workers(cluster), cluster.get_leader()
for name in (leader, next(name for name in cluster.schedulers if name != leader)):
    cluster.kill_server(name)
origin = time.monotonic()
if not IS_CONTROL:
    (directory / "b").unlink()
time.sleep(REPORT_LIMIT_S + 5)
sys.exit(int(count_violations(runs["b"], runs["a"], origin) > 0))

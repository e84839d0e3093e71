"""Queued workers report a throttled holder late if the leader fails before it suspects that holder.

Trigger: 64 workers read from one holder behind a link of 30 kB/s. The holder is paused, and DELAY_S later the leader.
Expected: every worker reports its ranges within 30 s of the holder's pause.
CONTROL=1 pauses only the leader.
"""

import signal
import sys
import time

from harness.queues import FILES, add_slow_holder, count_violations, start_queued_workers
from harness.recorder import Cluster, enter_namespaces, wait_for_runs
from harness.reports import sleep_until
from harness.script import IS_CONTROL, get_parameter

enter_namespaces()
cluster = Cluster()
add_slow_holder(cluster)
for name, content in FILES.items():
    (cluster.directory / name).write_bytes(content)
    cluster.publish_path("data@1", cluster.directory / name, "holder")
cluster.run_command("seal", "data@1")
runs, leader, origin = start_queued_workers(cluster), cluster.get_leader(), time.monotonic()
if not IS_CONTROL:
    cluster.processes["holder"].send_signal(signal.SIGSTOP)
sleep_until(origin + get_parameter("DELAY_S", 7.0))
cluster.processes[leader].send_signal(signal.SIGSTOP)
wait_for_runs(cluster.runs, 40)
sys.exit(int(count_violations(runs["a"] + runs["b"], [], origin) > 0))

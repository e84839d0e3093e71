"""A worker that is paused within its first milliseconds exits with 4 as soon as it continues.

Trigger: each of 200 workers gets SIGSTOP at another time after its transfer thread has started, and SIGCONT after a
pause that exceeds both the wait for a leader and its stall timeout. CONTROL=1 pauses for 1 s.
Expected: all complete, since the leader was reachable whenever they ran.
"""

import collections
import os
import signal
import time

from harness.downloads import publish_files, start_cluster
from harness.recorder import generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(scheduler_count=3)
expected = generate_bytes(100_000)
publish_files(cluster, "ocean@v1", {"a": expected})
runs = []
for index in range(200):
    runs.append(run := cluster.start_get("ocean@v1", f"output-{index}", expected, "--stall-timeout=24s"))
    while len(os.listdir(f"/proc/{run.process.pid}/task")) < 3 and not run.ended_at:
        pass
    time.sleep(0.0001 * 1.028**index)
    run.process.send_signal(signal.SIGSTOP)
time.sleep(1 if IS_CONTROL else 26)
for run in runs:
    run.process.send_signal(signal.SIGCONT)
    time.sleep(0.01)
wait_for_runs(runs, 60)
outcomes = collections.Counter((run.get_summary().get("state"), run.get_summary().get("error", "")[:50]) for run in runs)
report_count = sum(bool(run.list_reports()) for run in runs)
exit_with_verdict(set(outcomes) != {("complete", "")} or report_count > 0, f"{dict(outcomes)}; {report_count} reports")

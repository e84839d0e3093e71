"""Short pauses of a worker postpone its report without limit.

Trigger: the only holder is paused. The worker is stopped for 1.5 s of every 6 s, so it runs 75% of the time.
Expected: a report after at most 30 s of the worker's running time.
Failure: no report after 60 s of running time; each pause resets the count of failed probes.
CONTROL=1 leaves out the pauses of the worker.
"""

import signal
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.reports import describe_run, wait_for_acknowledgements
from harness.script import IS_CONTROL, get_parameter

PAUSE_S, RUNNING_S = get_parameter("PAUSE_S", 1.5), get_parameter("RUNNING_S", 4.5)
MAX_RUNNING_S = get_parameter("MAX_RUNNING_S", 60.0)

enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
time.sleep(2)
cluster.processes["holder"].send_signal(signal.SIGSTOP)
run = cluster.start_get("data@v1", "output", data)
wait_for_acknowledgements([run])
started_at, paused_s = time.monotonic(), 0.0
next_pause_at = started_at + RUNNING_S
while not run.list_reports() and (running_s := time.monotonic() - started_at - paused_s) < MAX_RUNNING_S:
    assert not run.get_summary() or run.list_reports(), f"unexpected end: {run.get_summary()}"
    time.sleep(0.05)
    if not IS_CONTROL and (paused_at := time.monotonic()) >= next_pause_at:
        run.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        run.process.send_signal(signal.SIGCONT)
        paused_s += time.monotonic() - paused_at
        next_pause_at = time.monotonic() + RUNNING_S
print(f"running time {running_s:.1f} s, paused {paused_s:.1f} s: {describe_run(run, started_at)}")
sys.exit(int(running_s > 30))

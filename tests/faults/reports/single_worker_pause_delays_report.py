"""One short pause of a worker delays its report by much more than the pause.

Trigger: the only holder is paused under 16 downloads. Each worker is stopped once for 1.5 s, 19.5 s after its start.
Expected: each report comes after at most 30 s of the worker's running time.
Failure: several come after 30.5 to 33 s of running time, because the pause resets the count of failed probes.
CONTROL=1 leaves out the pause of the workers.
"""

import signal
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_until
from harness.reports import list_events, sleep_until, wait_for_acknowledgements
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
time.sleep(2)
cluster.processes["holder"].send_signal(signal.SIGSTOP)
runs = [cluster.start_get("data@v1", f"output-{index}", data, "--no-relay") for index in range(16)]
wait_for_acknowledgements(runs)
sleep_until(runs[0].started_at + 19.5)
paused_at = time.monotonic()
if not IS_CONTROL:
    for run in runs:
        run.process.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    for run in runs:
        run.process.send_signal(signal.SIGCONT)
paused_s = time.monotonic() - paused_at
wait_until(lambda: all(run.list_reports() for run in runs), "report")
delays = [x.list_reports()[0]["seen_at"] - list_events(x, "acknowledged")[0]["seen_at"] - paused_s for x in runs]
print(f"pause {paused_s:.1f} s; running time until the report: {sorted(round(x, 1) for x in delays)}")
sys.exit(int(max(delays) > 30))

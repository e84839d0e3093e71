"""A suspended worker exits with 3 as it resumes, for a file that has been back for 30 s.

Trigger: a published file is absent for 19 s under `--wait-for-holders 30s`. The workers are paused from 18 s to 50 s.
WAIT=0 has default options and an absence of 8 s, and pauses them while a reply of the holder is in transit.
Expected: status 0. The worker's own pause does not count, and a process whose timers are late confirms nothing.
Failure: status 3 with the reason `missing`, within a second of SIGCONT. WAIT=0 gives a new report, and sometimes status 3.
CONTROL=1 does not pause the workers.
"""

import signal
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, wait_for_acknowledgements
from harness.script import IS_CONTROL, get_parameter

waits_for_holders = get_parameter("WAIT", 1)
enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
cluster.add_holder("holder")
directory = cluster.directory / "files"
directory.mkdir()
(directory / "a").write_bytes(data)
cluster.publish_path("data@v1", directory / "a", "holder")
cluster.run_command("seal", "data@v1")
hidden = directory.rename(directory.with_suffix(".hidden"))
options = ["--wait-for-holders=30s"] if waits_for_holders else []
runs = [cluster.start_get("data@v1", f"output-{index}", data, *options) for index in range(4)]
wait_for_acknowledgements(runs)
time.sleep(14.5 if waits_for_holders else 3.5)
if not waits_for_holders:
    cluster.processes["holder"].send_signal(signal.SIGSTOP)
time.sleep(3.5)
for run in [] if IS_CONTROL else runs:
    run.process.send_signal(signal.SIGSTOP)
cluster.processes["holder"].send_signal(signal.SIGCONT)
time.sleep(1)
hidden.rename(directory)
restored_at = time.monotonic()
time.sleep(30)
cluster.run_command("get", "data@v1", "-o", cluster.directory / "reference")
for run in runs:
    run.process.send_signal(signal.SIGCONT)
wait_for_runs(runs, 60)
for run in runs:
    print(f"since the return of the file: {describe_run(run, restored_at)}")
has_late_report = any(event["seen_at"] > restored_at + 10 for run in runs for event in run.list_reports())
sys.exit(int(has_late_report or any(run.process.wait(20) != 0 or not run.verify_output() for run in runs)))

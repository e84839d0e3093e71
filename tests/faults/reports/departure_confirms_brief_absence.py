"""A file that is absent for 8 s must not end a request as unavailable, also if the task has recently lost its agent.

Trigger: the agent is killed. 10 s later the published file is moved away, and 8 s after that it is moved back. CONTROL=1 runs
no agent, and has the same absence.
Expected: every task completes. A range is reported only after 12 s in which its holder lists it as absent.
"""

import time

from harness.fleet import Fleet, count_states
from harness.recorder import MIB, wait_for_runs, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

TASK_COUNT, RANGE_BYTES = 4, 4 * MIB

fleet = Fleet(1, TASK_COUNT * RANGE_BYTES)
host = fleet.add_host(has_agent=not IS_CONTROL)
runs = [fleet.start_task(host, index * RANGE_BYTES, RANGE_BYTES, "--download-limit=120kB") for index in range(TASK_COUNT)]
wait_until(lambda: all(run.get_maximum("received_bytes" if IS_CONTROL else "agent_bytes") for run in runs), "bytes")
for name in fleet.agents:
    fleet.cluster.kill_server(name)
time.sleep(10)

(path,) = fleet.cluster.directory.glob("*.part")
moved_path, moved_at = path.rename(path.with_suffix(".moved")), time.monotonic()
byte_count = sum(run.get_maximum("received_bytes") for run in runs)
time.sleep(get_parameter("ABSENCE_S", 8))
print(f"{sum(run.get_maximum('received_bytes') for run in runs) - byte_count} bytes arrived during the absence")
moved_path.rename(path)
wait_for_runs(runs, 60)

delays_s = [round(run.get_summary()["seen_at"] - moved_at, 1) for run in runs if run.get_summary().get("state") == "unavailable"]
print(f"states {count_states(runs)}")
exit_with_verdict(bool(delays_s), f"{len(delays_s)} of {TASK_COUNT} tasks exited with 3, {delays_s} s after the file was moved")

"""A holder that is silent for 12 s must not be reported, also if the task has recently lost its agent.

Trigger: the agent is killed. The tasks then receive bytes from the holder by themselves, and 3 s later the holder is paused for
12 s. CONTROL=1 runs no agent, and has the same pause.
Expected: no report. A holder is suspect after 8 s, and its ranges are reported 12 s later.
"""

import time

from harness.fleet import Fleet, count_direct_tasks
from harness.recorder import MIB, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

TASK_COUNT, RANGE_BYTES, PAUSE_S = 4, 4 * MIB, 12

fleet = Fleet(1, TASK_COUNT * RANGE_BYTES)
host = fleet.add_host(has_agent=not IS_CONTROL)
runs = [fleet.start_task(host, index * RANGE_BYTES, RANGE_BYTES, "--download-limit=50kB") for index in range(TASK_COUNT)]
wait_until(lambda: all(run.get_maximum("received_bytes" if IS_CONTROL else "agent_bytes") for run in runs), "bytes")
for name in fleet.agents:
    fleet.cluster.kill_server(name)
time.sleep(3)
assert count_direct_tasks(runs) == TASK_COUNT, "a task has received no byte from the holder"

paused_at = time.monotonic()
fleet.pause_servers(fleet.holders, PAUSE_S)
time.sleep(10)
delays_s = [round(run.list_reports()[0]["seen_at"] - paused_at, 1) for run in runs if run.list_reports()]
exit_with_verdict(bool(delays_s), f"{len(delays_s)} of {TASK_COUNT} tasks reported the holder, {delays_s} s after its pause began")

"""Tasks without an agent take every connection slot of a scheduler.

Trigger: the descriptor limit allows 8 connections, and 12 slow downloads compete for them. An agent then starts.
Expected: `cep status` names the leader, and a task of the agent completes. CONTROL=1 starts only 2 of those downloads.
"""

from harness.fleet import Fleet
from harness.recorder import MIB, wait_for_runs, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

SLOT_COUNT, RESERVED_DESCRIPTOR_COUNT = 8, 192

fleet = Fleet(1, 8 * MIB, descriptor_limit=RESERVED_DESCRIPTOR_COUNT + SLOT_COUNT, scheduler_count=1)
cluster, crowded_host = fleet.cluster, fleet.add_host(has_agent=False)
for _ in range(2 if IS_CONTROL else 12):
    fleet.start_task(crowded_host, 0, 4 * MIB, "--download-limit=10kB")
if not IS_CONTROL:
    wait_until(lambda: "refusing clients" in (cluster.directory / "scheduler-0.log").read_text(), "connection limit")

host = fleet.add_host()
run = fleet.start_task(host, 7 * MIB, MIB)
wait_for_runs([run], 60)
state = run.get_summary().get("state")
leader = next(filter(None, (cluster.get_leader() for _ in range(5))), None)
exit_with_verdict(state != "complete" or not leader, f"the agent's task is {state}, and the leader is {leader}")

"""Tasks without an agent take every connection slot of a scheduler.

Trigger: the descriptor limit allows 24 connections, and 28 slow downloads compete for them. 36 agents then start, which is
more than the scheduler has spare descriptors for.
Expected: `cep status` names the leader, and a task of each agent completes. CONTROL=1 starts only 2 of those downloads.
"""

from harness.fleet import Fleet, count_states
from harness.recorder import MIB, wait_for_runs, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

SLOT_COUNT, RESERVED_DESCRIPTOR_COUNT, AGENT_COUNT = 24, 192, 36

fleet = Fleet(1, 8 * MIB, descriptor_limit=RESERVED_DESCRIPTOR_COUNT + SLOT_COUNT, scheduler_count=1)
cluster, crowded_host = fleet.cluster, fleet.add_host(has_agent=False)
for _ in range(2 if IS_CONTROL else SLOT_COUNT + 4):
    fleet.start_task(crowded_host, 0, 4 * MIB, "--download-limit=10kB")
if not IS_CONTROL:
    wait_until(lambda: "refusing clients" in (cluster.directory / "scheduler-0.log").read_text(), "connection limit")

runs = [fleet.start_task(fleet.add_host(), 7 * MIB, 1000) for _ in range(AGENT_COUNT)]
wait_for_runs(runs, 60)
states = count_states(runs)
leader = next(filter(None, (cluster.get_leader() for _ in range(5))), None)
exit_with_verdict(set(states) != {"complete"} or not leader, f"the agents' tasks are {states}, and the leader is {leader}")

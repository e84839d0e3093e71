"""The downloads of an agent must finish in turn while the host's link limits them.

Trigger: TASK_COUNT equal tasks of one host start together, use an agent, and each need a range of every holder. There is no fault.
Expected: when half of the tasks are complete, the host has received at most MAX_SHARE of all bytes.
"""

from harness.fleet import Fleet, count_states
from harness.recorder import wait_for_runs
from harness.script import exit_with_verdict

HOLDER_COUNT, RANGE_BYTES, TASK_COUNT, MAX_SHARE = 4, 640 << 10, 48, 0.8

fleet = Fleet(HOLDER_COUNT, TASK_COUNT * RANGE_BYTES)
host = fleet.add_host("64mbit")
runs = []
for index in range(TASK_COUNT):
    # The tasks are in a different order on each holder, so that no order of offsets finishes them in turn.
    ranks = [index * factor % TASK_COUNT for factor in (1, 47, 13, 29)]
    offsets = [part * fleet.part_bytes + rank * RANGE_BYTES for part, rank in enumerate(ranks)]
    expected = b"".join(fleet.data[offset : offset + RANGE_BYTES] for offset in offsets)
    options = [f"--range={offset}:{RANGE_BYTES}" for offset in offsets]
    runs.append(fleet.cluster.start_get("ocean@v1", f"output-{index}", expected, "a", *options, prefix=host.prefix))
wait_for_runs(runs, 120)

assert count_states(runs) == {"complete": TASK_COUNT}, count_states(runs)
assert all(run.verify_output() for run in runs), "an output is incorrect"
median_end = sorted(run.events[-1]["seen_at"] for run in runs)[TASK_COUNT // 2 - 1]
received_bytes = sum(max((x.get("received_bytes", 0) for x in run.events if x["seen_at"] <= median_end), default=0) for run in runs)
share = received_bytes / len(fleet.data)
print(f"half of the tasks were complete at {share:.0%} of the bytes")
exit_with_verdict(share > MAX_SHARE, f"the share exceeds {MAX_SHARE:.0%}")

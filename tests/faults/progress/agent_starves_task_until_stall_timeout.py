"""A task must get bytes while its agent receives at the full rate of the host's link.

Trigger: TASK_COUNT tasks of one host start together, use an agent, and need disjoint ranges of healthy holders. The link needs
about twice `--stall-timeout` for all of them. There is no fault. CONTROL=1 runs no agent.
Expected: every task completes, as it does without an agent. None is silent for over 30 s, or without a byte for over 45 s.
With the default timeout of 10 minutes: STALL_TIMEOUT= TASK_COUNT=200 RATE=3500kbit DURATION_S=700
"""

from harness.fleet import Fleet, count_stall_reasons, count_states, get_longest_byte_gap
from harness.recorder import MIB, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

HOLDER_COUNT, RANGE_BYTES = 4, 3 * MIB
TASK_COUNT, STALL_TIMEOUT = get_parameter("TASK_COUNT", 48), get_parameter("STALL_TIMEOUT", "30s")

fleet = Fleet(HOLDER_COUNT, TASK_COUNT * RANGE_BYTES // HOLDER_COUNT)
host = fleet.add_host(get_parameter("RATE", "16mbit"), has_agent=not IS_CONTROL, latency="200ms")
options = [f"--stall-timeout={STALL_TIMEOUT}"] if STALL_TIMEOUT else []
runs = [fleet.start_task(host, index * RANGE_BYTES, RANGE_BYTES, *options) for index in range(TASK_COUNT)]
wait_for_runs(runs, get_parameter("DURATION_S", 130))

assert IS_CONTROL or any(run.get_maximum("agent_bytes") for run in runs), "no task has used the agent"
gaps_s = sorted(round(get_longest_byte_gap(run)) for run in runs)
print(f"states {count_states(runs)}, stalls {count_stall_reasons(runs)}")
print(f"time without a byte: median {gaps_s[len(gaps_s) // 2]} s, maximum {gaps_s[-1]} s")
errors = [run.get_summary()["error"] for run in runs if run.get_summary().get("state") == "retry"]
silence_s = max(run.get_longest_stall() for run in runs)
exit_with_verdict(
    bool(errors) or silence_s > 30 or gaps_s[-1] > 45,
    f"{len(errors)} of {TASK_COUNT} tasks exited with 4: {errors[:1]}; the longest silence was {silence_s:.0f} s",
)

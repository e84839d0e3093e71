"""A task that needs only healthy holders must not wait for the slow holder of an earlier task of its agent.

Trigger: 48 tasks of one agent need disjoint ranges of 3 holders. The first 16 need a holder whose link has 100 kbit/s.
CONTROL=1 leaves that limit out. Expected: the other 32 tasks complete in about the 8 s that the host's link needs.
"""

import time

from harness.fleet import Fleet, count_stall_reasons, count_states, get_longest_byte_gap
from harness.recorder import MIB, Host, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

TASK_COUNT, RANGE_BYTES = 48, 3 * MIB
SLOW_COUNT = TASK_COUNT // 3

fleet = Fleet(3, SLOW_COUNT * RANGE_BYTES)
cluster, slow_host = fleet.cluster, Host()
cluster.kill_server("holder-0")
cluster.commands["holder-0"][:0] = slow_host.prefix
cluster.start_server("holder-0")
time.sleep(3)
host = fleet.add_host("100mbit")
if not IS_CONTROL:
    slow_host.limit_upload(get_parameter("SLOW_RATE", "100kbit"))
runs = []
for index in range(TASK_COUNT):
    runs.append(fleet.start_task(host, index * RANGE_BYTES, RANGE_BYTES))
    time.sleep(0.2 if index == SLOW_COUNT - 1 else 0.005)
healthy = runs[SLOW_COUNT:]
wait_for_runs(healthy, 45)

print(f"states {count_states(healthy)}, stalls {count_stall_reasons(healthy)}")
print(f"durations {[round(run.get_duration()) for run in healthy]}, longest gap {max(map(get_longest_byte_gap, healthy)):.0f} s")
late_count = sum(not run.verify_output() for run in healthy)
exit_with_verdict(late_count > 0, f"{late_count} of {len(healthy)} tasks of healthy holders are incomplete after 45 s")

"""Concurrent reruns of a complete output exit with 2, "the version was removed".

Trigger: TASK_COUNT tasks run the same `cep get` on one complete output at once, as the tasks of a job array
do for a shared grid file. Two of their registrations share a Raft commit. To make that likely, the followers
pause for PAUSE_S, like a slow fsync. CONTROL=1 runs one task at a time, with the same pauses.
Expected: status 0 (verified), or 4 (locked).
Failure: some exit with 2 and claim that the version was removed. It is sealed and readable.
"""

import collections
import signal
import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

TASK_COUNT, PAUSE_S = 1 if IS_CONTROL else get_parameter("TASK_COUNT", 8), get_parameter("PAUSE_S", 0.05)
cluster = start_cluster(scheduler_count=3)
expected = generate_bytes(100_000)
publish_files(cluster, "ocean@v1", {"mask.bin": expected})
assert run_get(cluster, "ocean@v1", "--output", cluster.directory / "mask.bin")[0] == 0
outcomes = collections.Counter()
for _ in range(20):
    leader = cluster.get_leader()
    followers = [cluster.processes[name] for name in cluster.schedulers if name != leader and PAUSE_S]
    for follower in followers:
        follower.send_signal(signal.SIGSTOP)
    runs = [cluster.start_get("ocean@v1", "mask.bin", expected) for _ in range(TASK_COUNT)]
    time.sleep(PAUSE_S)
    for follower in followers:
        follower.send_signal(signal.SIGCONT)
    wait_for_runs(runs, 60)
    outcomes.update((run.process.wait(60), run.get_summary().get("error")) for run in runs)
exit_with_verdict(any(status not in (0, 4) for status, _ in outcomes), f"runs by outcome: {dict(outcomes)}")

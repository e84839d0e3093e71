"""Without a leader, a rerun ends as unavailable although a reachable node has every byte.

Trigger: a download is interrupted. Its only holder is drained (status 0) and turned off. The rerun starts
while the leader and one follower are paused for 40 s. CONTROL=1 leaves out the pause.
Expected: status 0 when the leader is back, or status 4.
Failure: status 3 ("No reachable node holds an intact copy"). The worker confirms the report from the holder
list of its earlier run, which it could not refresh.
"""

import signal

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(2, 3)
expected = generate_bytes(8 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
options = ["--download-limit", "1MB", "--timeout", "2"]
assert run_get(cluster, "ocean@v1", "--output", cluster.directory / "output", *options)[0] == 4
cluster.run_command("drain", "holder-0")
cluster.kill_server("holder-0")
leader = cluster.get_leader()
names = [leader, next(name for name in cluster.schedulers if name != leader)]
paused = [] if IS_CONTROL else [cluster.processes[name] for name in names]
for process in paused:
    process.send_signal(signal.SIGSTOP)
run = cluster.start_get("ocean@v1", "output", expected)
wait_for_runs([run], 40)
for process in paused:
    process.send_signal(signal.SIGCONT)
wait_for_runs([run], 60)
status = run.process.wait(10)
assert status in (0, 3, 4), run.get_summary()
exit_with_verdict(status == 3, f"status {status} after {run.get_duration():.0f} s: {run.get_summary().get('error')}")

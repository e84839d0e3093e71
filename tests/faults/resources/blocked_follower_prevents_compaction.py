"""One follower whose disk is blocked keeps the leader from compacting its log.

Trigger: an fsync of one follower blocks while it stores entries, and 200 versions are sealed. strace only adds that delay.
CONTROL=1 kills that follower instead.
Expected: the leader's log stays about as small as that of the healthy follower.
"""

import subprocess
import time

from harness.recorder import enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(options=["--snapshot-threshold=1KiB"])
cluster.add_holder("holder")
leader = cluster.get_leader()
blocked, healthy = (name for name in cluster.schedulers if name != leader)
if IS_CONTROL:
    cluster.kill_server(blocked)
else:
    options = ["-qq", "-f", "-o/dev/null", "-etrace=fsync,fdatasync", "-einject=fsync,fdatasync:delay_enter=500s"]
    subprocess.Popen(["strace", *options, "-p", str(cluster.processes[blocked].pid)])
time.sleep(1)
for index in range(200):
    cluster.publish_file(f"ocean@v{index}", b"content", "holder")
    time.sleep(0.2)
leader_bytes, follower_bytes = ((cluster.directory / name / "log").stat().st_size for name in (leader, healthy))
exit_with_verdict(leader_bytes > follower_bytes + 50_000, f"{leader_bytes=}, {follower_bytes=}")

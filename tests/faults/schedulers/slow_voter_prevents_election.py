"""A candidate starts each new term before the only other voter has synced its vote, so no leader is elected.

Trigger: each fsync of one follower takes DELAY_MS, requests arrive, and the leader is killed. strace only adds that delay.
CONTROL=1 uses 0.2 s.
Expected: the two running replicas elect a leader within 60 s.
"""

import subprocess
import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(), generate_bytes(1000)
cluster.add_holder("holder")
cluster.publish_file("base@v1", data, "holder")
leader = cluster.get_leader()
follower = next(name for name in cluster.schedulers if name != leader)
delay_ms = 200 if IS_CONTROL else get_parameter("DELAY_MS", 3500)
options = ["-qq", "-f", "-o/dev/null", "-etrace=fsync,fdatasync", f"-einject=fsync,fdatasync:delay_enter={delay_ms}ms"]
subprocess.Popen(["strace", *options, "-p", str(cluster.processes[follower].pid)], stderr=subprocess.DEVNULL)
for _ in range(5):
    time.sleep(1)
    assert cluster.download_file("base@v1", data) == (0, True), "a download has failed"
cluster.kill_server(leader)
killed_at = time.monotonic()
while not (new_leader := cluster.get_leader()) and time.monotonic() - killed_at < 60:
    time.sleep(1)
print(cluster.get_replica_states())
exit_with_verdict(not new_leader, f"leader {new_leader} after {time.monotonic() - killed_at:.0f} s")

"""Two candidates with fast disks alternately start a term before the slow voter has synced its vote for the other.

Trigger: of five replicas, each fsync of SLOW_COUNT followers takes DELAY_MS. The leader and STOPPED_COUNT other followers are
killed. strace only adds that delay. CONTROL=1 uses 0.2 s.
Expected: the running majority elects a leader within 15 s.
"""

import subprocess
import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(get_parameter("SCHEDULER_COUNT", 5)), generate_bytes(1000)
cluster.add_holder("holder")
cluster.publish_file("base@v1", data, "holder")
leader, slow_count = cluster.get_leader(), get_parameter("SLOW_COUNT", 1)
followers = [name for name in cluster.schedulers if name != leader]
delay_ms = 200 if IS_CONTROL else get_parameter("DELAY_MS", 3500)
options = ["-qq", "-f", "-o/dev/null", "-etrace=fsync,fdatasync", f"-einject=fsync,fdatasync:delay_enter={delay_ms}ms"]
for name in followers[:slow_count]:
    subprocess.Popen(["strace", *options, "-p", str(cluster.processes[name].pid)], stderr=subprocess.DEVNULL)
for _ in range(5):
    time.sleep(1)
    assert cluster.download_file("base@v1", data) == (0, True), "a download has failed"
for name in [*followers[slow_count:][: get_parameter("STOPPED_COUNT", 1)], leader]:
    cluster.kill_server(name)
killed_at = time.monotonic()
while not (new_leader := cluster.get_leader()) and time.monotonic() - killed_at < 60:
    time.sleep(0.1)
duration_s = time.monotonic() - killed_at
print(f"{duration_s:.1f} s without a leader:", cluster.get_replica_states())
exit_with_verdict(duration_s > 15, f"leader {new_leader} after {duration_s:.0f} s")

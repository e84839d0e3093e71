"""Slow disks are taken for a path that drops large packets, so the leader is deposed and new requests exit with 4.

Trigger: each fsync of every scheduler takes DELAY_MS, and a download starts every 2 s. strace only adds that delay.
CONTROL=1 uses 2.5 s, which is below the timeout of a request with entries.
Expected: no download exits with 4, since all replicas run and reach each other.
"""

import collections
import subprocess
import time

from harness.recorder import enter_namespaces, generate_bytes, wait_for_runs
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(), generate_bytes(1000)
cluster.add_holder("holder")
cluster.publish_file("base@v1", data, "holder")
print("before:", cluster.get_replica_states())
delay_ms = 2500 if IS_CONTROL else get_parameter("DELAY_MS", 4500)
options = ["-qq", "-f", "-o/dev/null", "-etrace=fsync,fdatasync", f"-einject=fsync,fdatasync:delay_enter={delay_ms}ms"]
for name in cluster.schedulers:
    subprocess.Popen(["strace", *options, "-p", str(cluster.processes[name].pid)], stderr=subprocess.DEVNULL)
runs = []
for index in range(get_parameter("RUN_COUNT", 25)):
    runs.append(cluster.start_get("base@v1", f"output-{index}", data))
    time.sleep(2)
wait_for_runs(runs, 40)
print("after:", cluster.get_replica_states(), [round(run.get_duration()) for run in runs])
states = collections.Counter(run.get_summary().get("state") for run in runs)
exit_with_verdict(set(states) != {"complete"}, f"{dict(states)}: {runs[1].get_summary().get('error')}")

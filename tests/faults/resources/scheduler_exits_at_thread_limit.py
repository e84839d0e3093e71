"""An idle scheduler panics on its next log entry once its user is at the thread limit.

Trigger: the scheduler runs as an unprivileged user, and is idle for 16 s, so tokio ends its blocking threads.
Its RLIMIT_NPROC is then lowered, which stands for other processes of that user or cgroup using all threads.
Expected: the request completes, and no process crashes.
Failure: `spawn_blocking` panics with "OS can't spawn worker thread", and the scheduler exits with 1.
CONTROL=1 leaves the limit unchanged.
"""

import shutil
import sys
import time

from harness.recorder import BINARY, MIB, Cluster, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.script import get_parameter

USER_PREFIX = ["setpriv", "--reuid=54321", "--regid=54321", "--clear-groups"]

enter_namespaces()
cluster, data, name = Cluster(scheduler_count=1), generate_bytes(MIB), "scheduler-0"
cluster.add_holder("holder")
cluster.publish_parts("ocean@v1", data, [("holder", 0, len(data))])
binary = shutil.copy(BINARY, cluster.directory)
cluster.kill_server(name)
run_shell(f"chown -R 54321:54321 {cluster.directory}")
cluster.commands[name] = [*USER_PREFIX, binary, *cluster.commands[name][1:]]
cluster.start_server(name)
time.sleep(16)
process = cluster.processes[name]
assert process.poll() is None, f"{name} has not started"
if not get_parameter("CONTROL", 0):
    run_shell(f"prlimit --pid {process.pid} --nproc=1", USER_PREFIX)
run = cluster.start_get("ocean@v1", "output", data)
wait_for_runs([run], 20)
lines = [line for line in (cluster.directory / f"{name}.log").read_text().splitlines() if "spawn" in line]
print(f"{name}: exit status {process.poll()}, request state {run.get_summary().get('state')}, {lines[:1]}")
sys.exit(int(process.poll() is not None or not run.verify_output()))

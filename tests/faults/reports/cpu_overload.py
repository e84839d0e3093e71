"""Workers fetch one hot file on a saturated core while every holder runs. Exit 1 on a violation."""

import signal
import subprocess
import sys
import time

from harness.recorder import MIB, Cluster, check_runs, enter_namespaces, generate_bytes, pin_to_cores, wait_for_runs
from harness.script import get_parameter

WORKER_COUNT = get_parameter("WORKER_COUNT", 700)
BUSY_LOOP_COUNT = get_parameter("BUSY_LOOP_COUNT", 0)
# The roles that share the saturated core, and the nice value of the holders and workers among them.
SATURATED_ROLES = get_parameter("SATURATED_ROLES", "worker,holder,scheduler").split(",")
NICE_VALUE = get_parameter("NICE_VALUE", "0")


def get_prefix(role):
    return [*pin_to_cores(0), "nice", "-n", NICE_VALUE] if role in SATURATED_ROLES else pin_to_cores(-1)


enter_namespaces()
cluster = Cluster(scheduler_prefix=[*get_prefix("scheduler"), "setpriv", "--bounding-set=-sys_nice"])
data = generate_bytes(get_parameter("SIZE_MIB", 4) * MIB)
for name in ("holder-0", "holder-1"):
    cluster.add_holder(name, "--upload-limit", get_parameter("HOLDER_RATE", "10MB"), prefix=get_prefix("holder"))
cluster.publish_parts("data@1", data, [("holder-0", 0, len(data) // 2), ("holder-1", len(data) // 2, len(data))])
command = [*pin_to_cores(0), "sh", "-c", "while :; do :; done"]
busy_loops = [subprocess.Popen(command) for _ in range(BUSY_LOOP_COUNT)]
runs = [cluster.start_get("data@1", f"output-{x}", data, prefix=get_prefix("worker")) for x in range(WORKER_COUNT)]
if pause_s := get_parameter("SCHEDULER_PAUSE_S", 0):
    for delay_s, signal_number in ((5, signal.SIGSTOP), (pause_s, signal.SIGCONT)):
        time.sleep(delay_s)
        for name in cluster.schedulers:
            cluster.processes[name].send_signal(signal_number)
wait_for_runs(runs, get_parameter("TIMEOUT_S", 240))
violations = check_runs("saturated", cluster, runs)
for process in busy_loops:
    process.kill()
if not all(run.get_summary() for run in runs):
    wait_for_runs(runs, 40)
    violations = check_runs("after the busy loops end", cluster, runs)
later_run = cluster.start_get("data@1", "later", data, prefix=get_prefix("worker"))
wait_for_runs([later_run], 10)
check_runs("one later request", cluster, [later_run])
print("terms:", [x["term"] for x in cluster.get_status()["schedulers"]])
sys.exit(int(bool(violations) or any(run.get_summary().get("state") != "complete" for run in runs)))

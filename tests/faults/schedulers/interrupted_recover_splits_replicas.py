"""A `cep recover` that is killed after it has reached one replica leaves the replicas in different states.

Trigger: scheduler-2 is lost, and the others restart. The command is killed while scheduler-0 syncs the new epoch, before
it has told scheduler-1. Later all replicas restart, one of them from a backup that precedes the epoch.
Expected: both replicas enter the epoch and serve without a second command, and no version is lost.
"""

import subprocess
import time

from harness import recorder
from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
first, second, lost = cluster.schedulers
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
cluster.create_backups("backup")
cluster.kill_schedulers()
for name in (first, second):
    cluster.start_server(name)
wait_until(lambda: [x[0] for x in cluster.get_replica_states().values()].count("recovering") == 2, "start of both")

options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=8000000"]
tracer = subprocess.Popen(["strace", *options, f"--attach={cluster.processes[first].pid}"])
time.sleep(2)
arguments = ["--config", cluster.scheduler_config, "recover", "--without", lost, "--accept-data-loss"]
command = subprocess.Popen([recorder.BINARY, *arguments])
wait_until(lambda: "entering the epoch" in cluster.read_log(first, 50), f"new epoch of {first}")
assert command.poll() is None, "the command has ended"
command.kill()
tracer.terminate()
cluster.wait_until_ready([first, second])
cluster.wait_for_nodes("holder")
cluster.publish_file("new@v1", generate_bytes(1000, 1), "holder")

cluster.kill_schedulers()
cluster.restore_directory(first, "backup")
cluster.start_schedulers()
epochs, versions = {x["epoch"] for x in cluster.get_status()["schedulers"]}, cluster.list_versions()
is_violated = len(epochs) != 1 or "0" in epochs or sorted(versions or ()) != ["base@v1", "new@v1"]
exit_with_verdict(is_violated, f"epochs {epochs}, versions {versions}")

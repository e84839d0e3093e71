"""One `cep drain --cancel` also ends a drain that has started and succeeded after it took effect.

Trigger: the reply to the committed cancellation is lost in a short partition of the operator's host. Another
operator sees that the node is not draining, and drains it. The leader crashes. CONTROL=1 leaves out the partition.
Expected: calls are idempotent, so the node stays draining and refuses publications.
Failure: `CancelDrain` names no drain, and its repetition ends the later one. The node accepts an only copy.
"""

import subprocess
import time

from harness.packets import set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, operator_host = SchedulerCluster(), Host()
for holder in ("first", "second"):
    cluster.add_holder(holder)
path = cluster.publish_file("ocean@v1", generate_bytes(1000), "first")
cluster.run_command("drain", "first")


def is_draining():
    return next(x["is_draining"] for x in cluster.get_status()["nodes"] if x["name"] == "first")


leader = cluster.get_leader()
options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=500000"]
targets = [f"--attach={cluster.processes[x].pid}" for x in cluster.schedulers if x != leader]
tracer = subprocess.Popen(["strace", *options, *targets])
time.sleep(2)
log_path = cluster.directory / leader / "log"
log_bytes = log_path.stat().st_size
command = cluster.start_command("drain", "first", "--cancel", prefix=operator_host.prefix)
wait_until(lambda: log_path.stat().st_size > log_bytes, "log entry of the cancellation")
if not IS_CONTROL:
    set_input_rules(operator_host, "drop")
tracer.terminate()
wait_until(lambda: not is_draining(), "end of the first drain")
print(cluster.run_command("drain", "first").stdout.strip())
assert IS_CONTROL or command.poll() is None, "the reply was not lost"
cluster.kill_server(leader)
set_input_rules(operator_host, f"tcp sport {cluster.addresses[leader].split(':')[1]} drop")
assert command.wait(60) == 0, "the cancellation was not repeated"
result = cluster.run_command("publish", "new@v1", path, "--node", cluster.directory / "first", check=False)
exit_with_verdict(not is_draining(), f"is_draining {is_draining()}, publication status {result.returncode}")

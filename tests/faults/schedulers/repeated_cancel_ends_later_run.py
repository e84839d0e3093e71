"""One `cep cancel` cancels two runs of a request.

Trigger: the reply to a committed `cep cancel` is lost in a short partition of the operator's host, and
the leader crashes. Meanwhile the worker has exited as cancelled, and its user has run it again.
The followers' fdatasync takes 0.5 s, only to delay the reply. CONTROL=1 leaves out the partition.
Expected: the rerun completes. "A late message never ends a later run" (docs/sessions.md).
Failure: the command repeats its call on the next leader, and the rerun exits with 1, `cancelled`.
"""

import subprocess
import time

from harness.recorder import MIB, Host, enter_namespaces, generate_bytes, run_shell, wait_until
from harness.schedulers import SchedulerCluster, wait_for_acknowledgement
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, operator_host, data = SchedulerCluster(), Host(), generate_bytes(3 * MIB)
cluster.add_holder("holder")
cluster.publish_file("ocean@v1", data, "holder")
leader = cluster.get_leader()
followers = [name for name in cluster.schedulers if name != leader]
first_run = cluster.start_get("ocean@v1", "output", data, "--download-limit=200kB")
request_id = wait_for_acknowledgement(first_run)
options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=500000"]
tracer = subprocess.Popen(["strace", *options, *(f"--attach={cluster.processes[x].pid}" for x in followers)])
time.sleep(2)
log_path = cluster.directory / leader / "log"
log_bytes = log_path.stat().st_size
command = cluster.start_command("cancel", request_id, prefix=operator_host.prefix)
wait_until(lambda: log_path.stat().st_size > log_bytes, "log entry of the cancellation")
if not IS_CONTROL:
    table = "table ip faults { chain input { type filter hook input priority 0; policy drop; }; }"
    run_shell(f"nft '{table}'", operator_host.prefix)
tracer.terminate()
assert first_run.process.wait(20) == 1, "the first run was not cancelled"
second_run = cluster.start_get("ocean@v1", "output", data, "--download-limit=200kB")
wait_for_acknowledgement(second_run)
assert IS_CONTROL or command.poll() is None, "the reply was not lost"
cluster.kill_server(leader)
# A crashed host retransmits nothing, but the kernel does so for a killed process.
leader_port = cluster.addresses[leader].split(":")[1]
table = f"table ip faults {{ chain input {{ type filter hook input priority 0; tcp sport {leader_port} drop; }}; }}"
run_shell(f"nft 'flush ruleset; {table}'", operator_host.prefix)
status = second_run.process.wait(90)
output = command.communicate(timeout=60)[0].strip()
exit_with_verdict(status != 0, f"the rerun exits with {status}; cancel status {command.returncode} {output!r}")

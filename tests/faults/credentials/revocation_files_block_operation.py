"""The new revocation files make a node's start and a revocation fail.

Trigger: MODE=node: reads of the node's `revocations` fail with EIO, as with a bad sector.
MODE=times: `authority.times/NAME` is empty. CONTROL=1 leaves out the fault.
Expected: the node starts, as it does with a damaged `revocations`; the revocation succeeds.
Failure: status 1.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster = SchedulerCluster(1)
cluster.add_holder("holder")
cluster.publish_file("ocean@v1", generate_bytes(1000), "holder")
if get_parameter("MODE", "node") == "times":
    path = cluster.config.with_name("authority.times") / "reader"
    if path.exists() and not IS_CONTROL:
        path.write_text("")
    result = cluster.run_operator_command("credential", "revoke", "reader")
    exit_with_verdict(result.returncode != 0, f"status {result.returncode} {result.stderr.strip()}")
assert cluster.run_operator_command("credential", "revoke", "reader").returncode == 0
time.sleep(3)
cluster.kill_server("holder")
if not IS_CONTROL:
    path = cluster.directory / "holder" / "revocations"
    cluster.commands["holder"][:0] = ["strace", "-f", "-qq", "-o/dev/null", f"-P{path}", "-einject=read,pread64:error=EIO"]
cluster.start_server("holder")
time.sleep(8)
status = cluster.processes["holder"].poll()
exit_with_verdict(status is not None, f"node status {status}: {cluster.read_log('holder', 1)}")

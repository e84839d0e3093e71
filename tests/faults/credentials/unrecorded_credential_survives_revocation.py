"""A credential that `authority.times/` does not record survives its revocation if its issuer's clock was ahead.

Trigger: a second copy of `authority.key` issues it under a clock that is 2 minutes ahead. CONTROL=1 uses the original.
Expected: the credential is refused after a revocation that exits with 0.
"""

import shutil
import subprocess
import time

from harness.recorder import BINARY, enter_namespaces, run_shell
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
# faketime names a semaphore after its PID, which repeats in each namespace.
run_shell("mount -t tmpfs tmpfs /dev/shm")
cluster = SchedulerCluster(1)
reader_path, directory = cluster.directory / "alice.toml", cluster.config.parent
if not IS_CONTROL:
    directory = shutil.copytree(directory, cluster.directory / "copy")
issue = ["credential", "issue", "--role=reader", "--name=alice", "--output", reader_path]
subprocess.run(["faketime", "-f", "+2m", BINARY, "--config", directory / "scheduler.toml", *issue], check=True)
assert cluster.run_operator_command("credential", "revoke", "alice").returncode == 0, "the revocation failed"
time.sleep(10)
status = subprocess.run([BINARY, "--config", reader_path, "ls"]).returncode
exit_with_verdict(status == 0, f"status {status} with the credential, 10 s after its revocation")

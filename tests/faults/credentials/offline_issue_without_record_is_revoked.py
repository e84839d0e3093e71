"""An issuer with neither the record of a revocation nor a scheduler writes a credential that is already revoked.

Trigger: a copy of the directory of `authority.key` predates the revocation, and issues without a network.
CONTROL=1 uses the original directory.
Expected: a credential that is issued with status 0 after a revocation works.
"""

import shutil
import subprocess

from harness.recorder import BINARY, enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(1)
reader_path, directory = cluster.directory / "alice.toml", cluster.config.parent
if not IS_CONTROL:
    directory = shutil.copytree(directory, cluster.directory / "copy")
assert cluster.run_operator_command("credential", "revoke", "alice").returncode == 0, "the revocation failed"
issue = ["credential", "issue", "--role=reader", "--name=alice", "--output", reader_path]
subprocess.run(["unshare", "--net", BINARY, "--config", directory / "scheduler.toml", *issue], check=True)
status = subprocess.run([BINARY, "--config", reader_path, "ls"]).returncode
exit_with_verdict(status != 0, f"status {status} with a credential that was issued after the revocation")

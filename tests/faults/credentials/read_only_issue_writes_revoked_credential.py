"""`cep credential issue` in a read-only directory exits with 0, and replaces a valid credential by a revoked one.

Trigger: the name was revoked once, and `authority.times/` lacks that revocation, as after an upgrade. The credential is renewed
from a read-only mount while no scheduler is reachable.
CONTROL=1 keeps the record, mounts it writable, and requires a new credential.
Expected: the credential in the file works afterwards.
"""

import shutil
import subprocess

from harness.downloads import mount_filesystem
from harness.recorder import BINARY, enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(1)
mount_point, reader_path = cluster.directory / "secrets", cluster.directory / "alice.toml"
issue = ["credential", "issue", "--role=reader", "--name=alice", "--overwrite", "--output", reader_path]
for arguments in (["credential", "revoke", "alice"], issue):
    assert cluster.run_operator_command(*arguments).returncode == 0
subprocess.run([BINARY, "--config", reader_path, "ls"], check=True)
if not IS_CONTROL:
    shutil.rmtree(cluster.config.with_name("authority.times"), ignore_errors=True)
mount_filesystem(cluster.config.parent, mount_point, "-o", "bind" if IS_CONTROL else "bind,ro")
# The issuer has no network.
issue_status = subprocess.run(["unshare", "--net", BINARY, "--config", mount_point / "scheduler.toml", *issue]).returncode
status = subprocess.run([BINARY, "--config", reader_path, "ls"]).returncode
has_failed = status != 0 or (IS_CONTROL and issue_status != 0)
exit_with_verdict(has_failed, f"status {issue_status} of the issue, and {status} with its credential")

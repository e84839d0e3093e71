"""A credential that was issued under a clock that is ahead survives a revocation from another directory.

Trigger: the issuer's clock is 2 minutes ahead, and `revoke` uses a copy of the scheduler's configuration.
Expected: the credential is refused after a revocation that exits with 0. A refused command names an option that works.
Failure: it still works.
CONTROL=1 revokes in the directory of `authority.key`.
"""

import shutil
import subprocess
import time

from recorder import BINARY, Cluster, enter_namespaces
from scheduler_harness import IS_CONTROL, exit_with_verdict


def run_command(config_path, *arguments, prefix=()):
    return subprocess.run([*prefix, BINARY, "--config", config_path, *arguments], timeout=60).returncode


enter_namespaces()
cluster = Cluster(1)
reader_path, scheduler_path = cluster.directory / "alice.toml", cluster.config.with_name("scheduler.toml")
issue = ["credential", "issue", "--role=reader", "--name=alice", "--output", reader_path]
assert run_command(scheduler_path, *issue, prefix=["faketime", "-f", "+2m"]) == 0, "the issue failed"
assert run_command(reader_path, "ls") == 0, "the credential does not work"
if not IS_CONTROL:
    (cluster.directory / "other").mkdir()
    scheduler_path = shutil.copy(scheduler_path, cluster.directory / "other")
status = run_command(scheduler_path, "credential", "revoke", "alice")
if status == 2 and not IS_CONTROL:
    status = run_command(scheduler_path, "credential", "revoke", "alice", "--permanent")
assert status == 0, "the revocation failed"
time.sleep(10)
exit_with_verdict(run_command(reader_path, "ls") == 0, "the credential works 10 s after its revocation")

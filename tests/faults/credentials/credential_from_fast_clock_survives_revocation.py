"""A credential that was issued under a clock that is ahead survives a revocation from another directory.

Trigger: the issuer's clock is 2 minutes ahead, and `revoke` uses a copy of the scheduler's configuration.
Expected: that command is refused, and changes nothing. Both remedies in its error revoke such a credential.
Failure: it exits with 0, and the credential still works.
CONTROL=1 omits that command.
"""

import shutil
import subprocess
import time

from harness.recorder import BINARY, Cluster, enter_namespaces, run_shell
from harness.script import IS_CONTROL, exit_with_verdict


def run_command(config_path, *arguments, prefix=()):
    return subprocess.run([*prefix, BINARY, "--config", config_path, *arguments], timeout=60).returncode


enter_namespaces()
# faketime names a semaphore after its PID, which repeats in each namespace.
run_shell("mount -t tmpfs tmpfs /dev/shm")
cluster = Cluster(1)
scheduler_path = cluster.config.with_name("scheduler.toml")
copy_path = shutil.copy(scheduler_path, cluster.directory)
remedies = {"alice": (scheduler_path, []), "bob": (copy_path, ["--permanent"])}
for name, (remedy_path, options) in remedies.items():
    reader_path = cluster.directory / name
    issue = ["credential", "issue", "--role=reader", "--name", name, "--output", reader_path]
    assert run_command(scheduler_path, *issue, prefix=["faketime", "-f", "+2m"]) == 0, "the issue failed"
    if not IS_CONTROL and (status := run_command(copy_path, "credential", "revoke", name)) != 2:
        exit_with_verdict(True, f"status {status} of a revocation without the key")
    assert run_command(reader_path, "ls") == 0, "the credential does not work"
    assert run_command(remedy_path, "credential", "revoke", name, *options) == 0, "the revocation failed"
time.sleep(10)
survivors = [name for name in remedies if run_command(cluster.directory / name, "ls") == 0]
exit_with_verdict(bool(survivors), f"credentials that work 10 s after their revocation: {survivors}")

"""A revocation from another directory, under a clock that is ahead, also refuses a credential that is issued later.

Trigger: `revoke` uses a copy of the scheduler's configuration, and its clock is 2 minutes ahead.
Expected: that command is refused, and revokes no earlier or later credential. Beside `authority.key`, and under the same
clock, it revokes only the earlier ones.
Failure: a later credential is refused.
CONTROL=1 omits the first command.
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
reader_path, scheduler_path = cluster.directory / "alice.toml", cluster.config.with_name("scheduler.toml")
issue = ["credential", "issue", "--role=reader", "--name=alice", "--output", reader_path]
fast_clock, revoke = ["faketime", "--exclude-monotonic", "-f", "+2m"], ["credential", "revoke", "alice"]
assert run_command(scheduler_path, *issue) == 0, "the issue failed"
cases = [(shutil.copy(scheduler_path, cluster.directory), [2, 0, 0]), (scheduler_path, [0, 1, 0])]
for revoker_path, expected in cases[IS_CONTROL:]:
    statuses = [run_command(revoker_path, *revoke, prefix=fast_clock)]
    time.sleep(3)
    statuses.append(run_command(reader_path, "ls"))
    assert run_command(scheduler_path, *issue, "--overwrite") == 0, "the issue failed"
    statuses.append(run_command(reader_path, "ls"))
    if statuses != expected:
        exit_with_verdict(True, f"statuses of the revocation, the earlier and the later credential: {statuses}, not {expected}")
exit_with_verdict(False, "each later credential works")

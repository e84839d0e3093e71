"""A revocation from another directory, under a clock that is ahead, also refuses a credential that is issued later.

Trigger: `revoke` uses a copy of the scheduler's configuration, and its clock is 2 minutes ahead.
Expected: a credential that is issued afterwards works. A refused command works beside `authority.key`.
Failure: it is refused.
CONTROL=1 revokes in the directory of `authority.key`.
"""

import shutil
import subprocess

from recorder import BINARY, Cluster, enter_namespaces
from scheduler_harness import IS_CONTROL, exit_with_verdict


def run_command(config_path, *arguments, prefix=()):
    return subprocess.run([*prefix, BINARY, "--config", config_path, *arguments], timeout=60).returncode


enter_namespaces()
cluster = Cluster(1)
reader_path, scheduler_path = cluster.directory / "alice.toml", cluster.config.with_name("scheduler.toml")
issue = ["credential", "issue", "--role=reader", "--name=alice", "--output", reader_path]
(cluster.directory / "other").mkdir()
revoker_path = scheduler_path if IS_CONTROL else shutil.copy(scheduler_path, cluster.directory / "other")
fast_clock = ["faketime", "--exclude-monotonic", "-f", "+2m"]
status = run_command(revoker_path, "credential", "revoke", "alice", prefix=fast_clock)
if status == 2:
    status = run_command(scheduler_path, "credential", "revoke", "alice", prefix=fast_clock)
assert status == 0, "the revocation failed"
assert run_command(scheduler_path, *issue) == 0, "the issue failed"
exit_with_verdict(run_command(reader_path, "ls") != 0, "the later credential is refused")

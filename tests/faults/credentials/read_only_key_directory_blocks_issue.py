"""`cep credential issue` fails if `authority.key` is on a read-only mount, where the previous release worked.

Trigger: the directory of `cep init` is mounted read-only, as a secret volume is. CONTROL=1 mounts it writable.
Expected: status 0, and a credential that works. Failure: status 2.
"""

import subprocess

from harness.downloads import mount_filesystem, start_cluster
from harness.recorder import BINARY
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
mount_point, reader_path = cluster.directory / "secrets", cluster.directory / "alice.toml"
mount_filesystem(cluster.config.parent, mount_point, "-o", "bind" if IS_CONTROL else "bind,ro")
issue = ["credential", "issue", "--role=reader", "--name=alice", "--output", reader_path]
result = subprocess.run([BINARY, "--config", mount_point / "scheduler.toml", *issue], capture_output=True, text=True)
if result.returncode == 0:
    subprocess.run([BINARY, "--config", reader_path, "ls"], check=True, capture_output=True)
exit_with_verdict(result.returncode != 0, f"status {result.returncode}: {result.stderr.strip()}")

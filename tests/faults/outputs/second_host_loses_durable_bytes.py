"""Where locks are local, a displaced writer overwrites the journal records of its successor.

Trigger: host 2 starts the same command as host 1, with the same output on a shared file system.
Host 1 continues until its next sync, and host 2 exits with 0.
CONTROL=1 kills the job of host 1 first.
Expected: `cep verify` exits with 0, and a rerun receives no byte.
Failure: `cep verify` exits with 2, and the rerun receives durable bytes again.
"""

import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster = start_cluster()
expected = generate_bytes(48 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
for host in ("host-1", "host-2"):
    mount_view(cluster.directory / "shared", cluster.directory / host)
first = cluster.start_get("ocean@v1", "host-1/out", expected, "--download-limit", "8MB", "--no-relay")
wait_until(lambda: first.get_maximum("durable_bytes") > 4 * MIB, "progress")
time.sleep(0.1)
if IS_CONTROL:
    first.process.kill()
output = cluster.directory / "host-2/out"
assert run_get(cluster, "ocean@v1", "-o", output)[0] == 0
first_status = first.process.wait(60)
verify_status = cluster.run_command("verify", output, check=False).returncode
status, summary = run_get(cluster, "ocean@v1", "-o", output)
exit_with_verdict(
    verify_status != 0 or summary["received_bytes"] > 0,
    f"host 1: {first_status}; verify: {verify_status}; rerun: {status}, received {summary['received_bytes']} bytes",
)

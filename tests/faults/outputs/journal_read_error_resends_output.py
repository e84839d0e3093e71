"""A temporary read error of the journal makes a rerun fetch all durable bytes again.

Trigger: reads of `OUTPUT.cep/journal` fail with EIO during the first 0.5 s of a rerun. Nothing is damaged.
The command is repeated until it exits with 0.
CONTROL=1 omits the errors.
Expected: no durable byte is received again.
Failure: `resumed_bytes` is 0, without a warning.
"""

import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_for_runs, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster = start_cluster()
expected = generate_bytes(32 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
mount_view(cluster.directory / "shared", cluster.directory / "mount")
first = cluster.start_get("ocean@v1", "mount/out", expected, "--download-limit", "8MB")
wait_until(lambda: first.get_maximum("durable_bytes") > 16 * MIB, "progress")
first.process.terminate()
assert first.process.wait(20) == 4
trigger_path = cluster.directory / "shared/journal.eio"
if not IS_CONTROL:
    trigger_path.touch()
second = cluster.start_get("ocean@v1", "mount/out", expected, "--download-limit", "8MB")
time.sleep(0.5)
trigger_path.unlink(missing_ok=True)
wait_for_runs([second], 60)
statuses, summary = [second.process.wait(20)], second.get_summary()
if statuses != [0]:
    status, summary = run_get(cluster, "ocean@v1", "-o", second.output)
    statuses.append(status)
durable_bytes = first.get_maximum("durable_bytes")
exit_with_verdict(
    summary["resumed_bytes"] < durable_bytes,
    f"statuses {statuses}; durable {durable_bytes}, resumed {summary['resumed_bytes']};"
    f" stderr {(cluster.directory / 'workers.log').read_text()[-200:]!r}",
)

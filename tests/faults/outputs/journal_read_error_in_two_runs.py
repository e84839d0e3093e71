"""A temporary read error of the journal that two runs meet makes the second fetch all durable bytes again.

Trigger: reads of `OUTPUT.cep/journal` fail with EIO for 2 s, while a loop repeats the command until it exits with 0.
CONTROL=1 omits the errors.
Expected: no durable byte is received again.
Failure: `resumed_bytes` is 0.
"""

import threading

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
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
if not IS_CONTROL:
    trigger_path = cluster.directory / "shared/journal.eio"
    trigger_path.touch()
    threading.Timer(2, trigger_path.unlink).start()
status, run_count = None, 0
while status != 0:
    status, summary = run_get(cluster, "ocean@v1", "-o", first.output, "--download-limit", "8MB")
    run_count += 1
    assert run_count < 2000, summary
durable_bytes = first.get_maximum("durable_bytes")
exit_with_verdict(
    summary["resumed_bytes"] < durable_bytes,
    f"{run_count} runs; durable {durable_bytes}, resumed {summary['resumed_bytes']}",
)

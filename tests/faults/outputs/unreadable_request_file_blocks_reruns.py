"""A permanent read error of `OUTPUT.cep/request` fails every rerun, also with `--overwrite`.

Trigger: after SIGTERM, reads of that inode fail with EIO. A file that replaces it is readable.
Expected: status 0 within 40 s of reruns: an unreadable state file costs a new download and nothing else.
CONTROL=1 truncates the file instead.
"""

import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster, expected = start_cluster(), generate_bytes(8 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
mount_view(cluster.directory / "shared", cluster.directory / "mount")
first = cluster.start_get("ocean@v1", "mount/out", expected, "--download-limit", "2MB")
wait_until(lambda: first.get_maximum("durable_bytes") > MIB, "progress")
first.process.terminate()
assert first.process.wait(20) == 4
request_path, trigger_path = cluster.directory / "shared/out.cep/request", cluster.directory / "shared/request.eio"
inode = request_path.stat().st_ino
if IS_CONTROL:
    request_path.write_bytes(b"")
else:
    trigger_path.touch()
status, deadline = None, time.monotonic() + 40
while status != 0 and time.monotonic() < deadline:
    status, summary = run_get(cluster, "ocean@v1", "-o", first.output, "--overwrite")
    if not request_path.exists() or request_path.stat().st_ino != inode:
        trigger_path.unlink(missing_ok=True)
    time.sleep(1)
exit_with_verdict(status != 0 or not first.verify_output(), f"status {status}: {summary.get('error')}")

"""One blocked file stops the node's checks of all files of all versions.

Trigger: reads of one published file block, and `cep scrub` reads it. A file of another version, on a
healthy disk of the same node, is moved away, requested once, and moved back.
Expected: the status shows the absent file within seconds, and the restored file is served within seconds.
Failure: while the file is absent, the status counts it and `--dry-run` exits with 0. After its return,
`cep get` exits with 3 and reports the intact file as `missing`, for as long as the other file blocks.
"""

import threading
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source")
data = generate_bytes(4 * MIB)
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": generate_bytes(MIB, 1)}, uses_page_cache=False)
cluster.publish_path("blocked@v1", cluster.directory / "fuse" / "a", "source")
cluster.run_command("seal", "blocked@v1")
[path] = cluster.publish_file("ocean@v1", data, "source")
is_released = threading.Event()
if not IS_CONTROL:
    disk.read_hook = lambda *_: is_released.wait() and 0
try:
    scrub = cluster.start_command("scrub", "blocked@v1")
    time.sleep(3)
    scrub.kill()
    moved_path = path.rename(path.with_suffix(".moved"))
    time.sleep(8)
    dry_run_status = cluster.run_dry_run("ocean@v1")
    cluster.download_file("ocean@v1", data, 2)
    moved_path.rename(path)
    time.sleep(10)
    get_status = cluster.download_file("ocean@v1", data)
finally:
    is_released.set()
exit_with_verdict(
    (dry_run_status, get_status) != (3, 0),
    f"--dry-run status {dry_run_status} for an absent file, get status {get_status} for an intact file",
)

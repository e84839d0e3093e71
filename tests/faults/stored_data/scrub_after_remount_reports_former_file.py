"""A scrub calls a healthy file lost, because an earlier check still waits for the file system that it has replaced.

Trigger: a scrub times out on a blocked file. The operator unmounts that file system lazily, and mounts a healthy one
with the same file at its path. The old read never returns.
Expected: the next scrub exits with 0.
CONTROL=1 lets the old read return instead.
"""

import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster, files, is_released = start_cluster(scheduler_count=1), {"a": generate_bytes(MIB)}, threading.Event()
cluster.add_holder("holder", "--disk-timeout=3s")
disk = FuseDisk(cluster.directory / "disk", files, uses_page_cache=False)
cluster.publish_path("ocean@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "ocean@v1")
disk.read_hook = lambda *_: is_released.wait() and 0
try:
    assert cluster.run_json("scrub", "ocean@v1")[0] == 3, "the file has not timed out"
    if IS_CONTROL:
        is_released.set()
    else:
        FuseDisk(cluster.directory / "new-disk", files)
        run_shell(f"umount --lazy {disk.mount_point}; mount --bind {cluster.directory}/new-disk {disk.mount_point}")
    time.sleep(5)
    status, _ = cluster.run_json("scrub", "ocean@v1")
finally:
    is_released.set()
exit_with_verdict(status != 0, f"the scrub of a healthy file has exited with {status}")

"""A pull is never answered if its file gets another mount within the first seconds of a blocked read.

Trigger: two nodes are drained. Once the read of each file blocks, a healthy file system replaces that of `repaired`,
and that of `blocked` is mounted over itself. The former reads never return.
Expected: within 60 s, the drain of `repaired` exits with 0, and that of `blocked` with 3.
"""

import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import exit_with_verdict
from harness.storage import start_cluster

files, is_released = {"a": generate_bytes(MIB)}, threading.Event()
cluster = start_cluster("target", scheduler_count=1)


def drain_across_remount(name, replacement=None):
    """Return the status of the drain of a new node, or `None` after 60 s."""
    disk, has_read = FuseDisk(cluster.directory / f"{name}-disk", files, uses_page_cache=False), threading.Event()
    cluster.add_holder(name, "--disk-timeout=3s")
    cluster.publish_path(f"{name}@v1", disk.mount_point / "a", name)
    cluster.run_command("seal", f"{name}@v1")
    disk.read_hook = lambda *_: has_read.set() or is_released.wait() and 0
    drain, deadline = cluster.start_command("drain", name), time.monotonic() + 60
    assert has_read.wait(30), f"no target has pulled from {name}"
    run_shell(f"mount --bind {(replacement or disk).mount_point} {disk.mount_point}")
    while drain.poll() is None and time.monotonic() < deadline:
        time.sleep(0.2)
    return drain.poll()


try:
    healthy_disk = FuseDisk(cluster.directory / "healthy-disk", files)
    statuses = [drain_across_remount("repaired", healthy_disk), drain_across_remount("blocked")]
finally:
    is_released.set()
exit_with_verdict(statuses != [0, 3], f"the statuses of the drains are {statuses}")

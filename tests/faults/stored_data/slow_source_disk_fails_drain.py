"""A drain from a slow disk exits with 3, although every byte is intact and `cep get` reads all of them.

Trigger: the draining node's disk serves its reads in order, at RATE bytes per second in all. TARGET_COUNT nodes pull one
file each. CONTROL=1 does not slow the disk.
Expected: status 0.
Failure: status 3. The drain's own concurrent reads take over 5 s, so the file counts as blocked, and its rest as absent.
"""

import threading
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

RATE, TARGET_COUNT = get_parameter("RATE", 600_000), get_parameter("TARGET_COUNT", 1)
cluster = start_cluster("source", *(f"target-{index}" for index in range(TARGET_COUNT)), scheduler_count=1)
files = {f"file-{index}": generate_bytes(32 * MIB, index) for index in range(TARGET_COUNT)}
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", files, uses_page_cache=bool(get_parameter("PAGE_CACHE", 0)))
for index, name in enumerate(files):
    cluster.publish_path(f"ocean@v{index}", disk.mount_point / name, "source", "--as=a")
    cluster.run_command("seal", f"ocean@v{index}")
disk.drop_page_cache()
lock = threading.Lock()


def delay_read(_name, _offset, length):
    with lock:
        time.sleep(length / RATE)


if not IS_CONTROL:
    disk.read_hook = delay_read
status, _ = cluster.run_json("drain", "source")
exit_with_verdict(status != 0, f"the drain of an intact node has exited with {status}")

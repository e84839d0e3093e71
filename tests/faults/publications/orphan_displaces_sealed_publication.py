"""An orphaned directory displaces the confirmed publication of a version that is sealed again after a restore.

Trigger: the schedulers return to a backup from between `publish` and `seal`. The file has moved meanwhile, and is
published again from its new path. Its node is killed during the seal, after it has listed its parts, and starts again
afterwards. CONTROL=1 does not kill it.
Expected: the seal exits with 0, and the node serves the file.
"""

import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("holder", "slow")
data, path = generate_bytes(MIB), cluster.directory / "scratch.bin"
disk = FuseDisk(cluster.directory / "disk", {"b": generate_bytes(100_000, 1)}, uses_page_cache=False)
path.write_bytes(data)
cluster.publish_path("ocean@v1", path, "holder", "--as=a")
cluster.publish_path("ocean@v1", disk.mount_point / "b", "slow")
cluster.back_up_schedulers("open")
cluster.run_command("seal", "ocean@v1")
cluster.restore_schedulers("open")
path = path.rename(cluster.directory / "archive.bin")
cluster.publish_path("ocean@v1", path, "holder", "--as=a")
cluster.publish_path("ocean@v1", disk.mount_point / "b", "slow")

is_reading, is_released = threading.Event(), threading.Event()


def delay_read(name, offset, length):
    is_reading.set()
    is_released.wait()


disk.read_hook = delay_read
seal = cluster.start_command("seal", "ocean@v1", "--ignore-lost-parts", "--expect-files", 2)
assert is_reading.wait(30), "the seal has not read the slow disk"
time.sleep(1)
if not IS_CONTROL:
    cluster.kill_server("holder")
is_released.set()
print("seal:", *seal.communicate(timeout=60))
assert seal.returncode == 0, "the seal has failed"
if not IS_CONTROL:
    cluster.start_node("holder")
time.sleep(2)
print([str(x.relative_to(cluster.directory)) for x in cluster.list_node_files("holder", "[0-9].*")])
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "a confirmed and sealed publication is not served")

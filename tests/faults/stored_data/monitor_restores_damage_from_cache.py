"""The monitor clears the damage that a direct check has found, by reading the page cache again.

Trigger: a replica on a loop device is mapped by another process, and one byte changes on the device. A second file
of the batch takes 5 s to read, as 1 GiB does on a hard disk. In the control, the mapping is closed.
Expected: `scrub` exits with 1, and after `drain` exits with 0 the file is readable without the source.
Failure: the retry of damaged groups, 2 s after the check, is buffered. `scrub` and `drain` exit with 0 and copy
nothing. After a remount, `cep get` exits with 3.
"""

import mmap
import subprocess
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster = start_cluster("source", "replica")
image, mount_point = cluster.directory / "disk.img", cluster.directory / "files"
image.write_bytes(bytes(32 * MIB))
mount_point.mkdir()
subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image], check=True)
subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
data, other_data = generate_bytes(MIB + 1), generate_bytes(1000, 1)
(mount_point / "a").write_bytes(data)
(cluster.directory / "b").write_bytes(other_data)
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"b": other_data}, uses_page_cache=False)
cluster.publish_path("ocean@v1", mount_point / "a", "replica")
cluster.publish_path("ocean@v1", disk.mount_point / "b", "replica")
cluster.publish_path("ocean@v1", cluster.directory / "b", "source")
cluster.publish_file("ocean@v1", data, "source")
with open(mount_point / "a", "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
assert mapping[:] == data
flip_byte(image, image.read_bytes().index(data[500_000:500_032]))
if IS_CONTROL:
    mapping.close()

disk.read_hook = lambda *_: time.sleep(5)
statuses = [cluster.run_json(*command)[0] for command in [("scrub", "ocean@v1"), ("drain", "source")]]
disk.read_hook = lambda *_: None
print(*[x[:170] for x in (cluster.directory / "replica.log").read_text().splitlines() if "intact" in x or "changed" in x], sep="\n")
mapping.close()
cluster.stop_node("source")
cluster.stop_node("replica")
subprocess.run(["umount", mount_point], check=True)
subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
cluster.start_node("replica")
get_status = cluster.download_file("ocean@v1", data)
subprocess.run(["umount", "--lazy", mount_point], check=True)
exit_with_verdict(statuses != [1, 0] or get_status != 0, f"statuses {statuses}, get status {get_status}")

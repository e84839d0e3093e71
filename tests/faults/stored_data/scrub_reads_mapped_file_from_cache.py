"""A scrub reads a published file from the page cache while another process maps it.

Trigger: a replica on ext4 on a loop device is mapped and read, and one byte changes on the device. In the
control, the mapping is closed before the scrub.
Expected: `scrub` lists the damage, and after `drain` exits with 0 the file is readable without the source.
Failure: `scrub` and `drain` exit with 0. After a remount, `cep get` exits with 3.
"""

import mmap
import subprocess

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster = start_cluster("source", "replica")
image, mount_point = cluster.directory / "disk.img", cluster.directory / "files"
image.write_bytes(bytes(32 * MIB))
mount_point.mkdir()
subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image], check=True)
subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
data = generate_bytes(MIB + 1)
(mount_point / "a").write_bytes(data)
cluster.publish_path("ocean@v1", mount_point / "a", "replica")
cluster.publish_file("ocean@v1", data, "source")
with open(mount_point / "a", "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
assert mapping[:] == data
flip_byte(image, image.read_bytes().index(data[500_000:500_032]))
if IS_CONTROL:
    mapping.close()

statuses = [cluster.run_json(*command)[0] for command in [("scrub", "ocean@v1"), ("drain", "source")]]
mapping.close()
cluster.stop_node("source")
cluster.stop_node("replica")
subprocess.run(["umount", mount_point], check=True)
subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
cluster.start_node("replica")
get_status = cluster.download_file("ocean@v1", data)
subprocess.run(["umount", "--lazy", mount_point], check=True)
exit_with_verdict(statuses != [1, 0] or get_status != 0, f"statuses {statuses}, get status {get_status}")

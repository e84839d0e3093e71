"""A scrub reads small pinned files from the page cache, and misses their damage on disk.

Trigger: 200 files of 3,000 bytes get pinned copies on ext4 on a loop device. One byte of one copy changes
on the device. In the control, the files have 4,096 bytes and the same damage.
Expected: `scrub` lists the damage, and after `drain` exits with 0 the file is readable without the source.
Failure: `scrub`, `replicate` and `drain` exit with 0. After a remount, which stands for a reboot or the
eviction of the page, `cep get` exits with 3.
"""

import subprocess

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

FILE_BYTES = 4096 if IS_CONTROL else 3000
cluster = start_cluster("source")
image, node_directory, files = (cluster.directory / name for name in ("disk.img", "target", "files"))
image.write_bytes(bytes(32 * MIB))
node_directory.mkdir()
subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image], check=True)
def mount_disk():
    return subprocess.run(["mount", "-o", "loop", image, node_directory], check=True)
mount_disk()
cluster.add_holder("target")
files.mkdir()
data = generate_bytes(FILE_BYTES, 1000)
(files / "a").write_bytes(data)
for index in range(199):
    (files / f"{'0b'[index % 2]}{index}").write_bytes(generate_bytes(FILE_BYTES, index))
cluster.publish_path("ocean@v1", files, "source")
cluster.run_command("seal", "ocean@v1")
cluster.run_command("replicate", "ocean@v1", "--copies", 2)
flip_byte(image, image.read_bytes().index(data[1000:1032]))

commands = [("scrub", "ocean@v1"), ("replicate", "ocean@v1", "--copies", 2), ("drain", "source")]
statuses = [cluster.run_json(*command)[0] for command in commands]
cluster.stop_node("source")
cluster.stop_node("target")
subprocess.run(["umount", node_directory], check=True)
mount_disk()
cluster.start_node("target")
get_status = cluster.download_file("ocean@v1", data)
subprocess.run(["umount", "--lazy", node_directory], check=True)
exit_with_verdict(statuses[0] == 0 or get_status != 0, f"statuses {statuses}, get status {get_status}")

"""A seal on a blocked disk does not time out while the node hashes any other file.

Trigger: the reads of a published file block during `cep seal`. Meanwhile a log file of another, sealed
version of that node keeps growing, so the node checks it again and again.
Expected: the seal exits with 2 after `--disk-timeout` (5 s here), with "has been blocked".
Failure: the seal still waits silently after 45 s, and so does a publication of a third version on a healthy disk.
CONTROL=1 leaves the log file unchanged.
"""

import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder", "--disk-timeout=5s")
cluster.add_holder("other")
log_path = cluster.write_file("run/model.log", b"step 0\n")
cluster.publish_path("earlier@v1", log_path, "holder")
cluster.run_command("seal", "earlier@v1")

data = generate_bytes(1 << 20)
disk = FuseDisk(cluster.directory / "disk", {"thetao.bin": data}, uses_page_cache=False)
cluster.publish_path("ocean@v1", disk.mount_point / "thetao.bin", "holder")
# The end of this part cuts a group, which the seal reads.
cluster.publish_path("ocean@v1", cluster.write_file("thetao.bin", data[:1000]), "other", "--file-size", len(data))
is_released = threading.Event()
disk.read_hook = lambda *_: is_released.wait() and None

commands = {"seal": cluster.start_command("seal", "ocean@v1")}
time.sleep(1)
path = cluster.write_file("third.bin", b"1")
commands["publish"] = cluster.start_command("publish", "third@v1", path, "--node", cluster.directory / "holder")
started_at = time.monotonic()
while time.monotonic() - started_at < 45 and any(x.poll() is None for x in commands.values()):
    if not IS_CONTROL:
        with open(log_path, "ab") as log:
            log.write(b"step\n")
    time.sleep(1)
statuses = {name: process.poll() for name, process in commands.items()}
print(f"statuses after {time.monotonic() - started_at:.0f} s: {statuses}")
is_released.set()
time.sleep(1)
sys.exit(1 if None in statuses.values() else 0)

"""While a seal reads a slow file system, its node adopts no publication of any other version.

Trigger: the seal hashes a file on FUSE again, and its read waits. CONTROL=1 lets it finish.
Expected: another version is published and sealed on that node meanwhile.
"""

import subprocess
import threading

from harness.fuse_disk import FuseDisk
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("holder", scheduler_count=1)
data, path = generate_bytes(100_000), cluster.directory / "a"
disk = FuseDisk(cluster.directory / "disk", {"a": data}, uses_page_cache=False)
path.write_bytes(data)
cluster.publish_path("slow@v1", disk.mount_point / "a", "holder")
is_reading, is_released = threading.Event(), threading.Event()


def delay_read(name, offset, length):
    is_reading.set()
    if not IS_CONTROL:
        is_released.wait()


disk.read_hook = delay_read
seal = cluster.start_command("seal", "slow@v1")
assert is_reading.wait(30), "the seal has not read the file"
is_delayed = False
try:
    assert cluster.start_command("publish", "ocean@v1", path, "--node", cluster.directory / "holder").wait(30) == 0
    assert cluster.start_command("seal", "ocean@v1").wait(20) == 0
except subprocess.TimeoutExpired:
    is_delayed = True
finally:
    is_released.set()
assert seal.wait(60) == 0, "the slow seal has failed"
exit_with_verdict(is_delayed, "the other version has waited for the slow seal")

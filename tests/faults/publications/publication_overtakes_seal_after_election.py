"""A publication that arrives during a seal overtakes it after an election.

Trigger: the leader is killed while a seal reads a slow file, and the publisher finds the new leader first.
CONTROL=1 keeps the leader.
Expected: the seal exits with 0, without the later file.
"""

import signal
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("holder")
disk = FuseDisk(cluster.directory / "disk", {"a": generate_bytes(100_000)}, uses_page_cache=False)
path = cluster.directory / "b"
path.write_bytes(b"later")
cluster.publish_path("ocean@v1", disk.mount_point / "a", "holder")
is_reading, is_released = threading.Event(), threading.Event()


def delay_read(name, offset, length):
    is_reading.set()
    is_released.wait()


disk.read_hook = delay_read
seal = cluster.start_command("seal", "ocean@v1", "--expect-files", 1)
assert is_reading.wait(30), "the seal has not read the file"
try:
    publisher = cluster.start_command("publish", "ocean@v1", path, "--node", cluster.directory / "holder")
    seal.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.kill_server(cluster.get_leader())
    deadline = time.monotonic() + 20
    while publisher.poll() is None and time.monotonic() < deadline:
        time.sleep(0.05)
    seal.send_signal(signal.SIGCONT)
finally:
    is_released.set()
error = seal.communicate(timeout=60)[1]
exit_with_verdict(seal.returncode != 0, error)

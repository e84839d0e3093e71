"""After temporary read errors, an intact file is reported as corrupt for up to the outage's duration.

Trigger: the reads of a published file fail with EIO for 70 s, during which one request needs it. Its size and
timestamps do not change. A new request starts 15 s after the reads work again.
Expected: "A restored file is served within seconds": status 0.
Failure: status 3, `corrupt`. The node reads the file again only 128 s after the first error.
CONTROL=1 ends the errors after 3 s.
"""

import errno
import sys
import time

from harness.fuse_disk import FuseDisk
from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes, wait_until
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
disk = FuseDisk(cluster.directory / "disk", {"thetao.bin": generate_bytes(100_000)}, uses_page_cache=False)
cluster.publish_path("ocean@v1", disk.mount_point / "thetao.bin", "holder")
cluster.run_command("seal", "ocean@v1")

disk.read_hook = lambda *_: errno.EIO
first_request = cluster.start_command("get", "ocean@v1", "-o", cluster.directory / "first")
time.sleep(3 if IS_CONTROL else 70)
read_times = []
disk.read_hook = lambda *_: read_times.append(time.monotonic())
recovered_at = time.monotonic()
time.sleep(15)
print("status of the first request:", first_request.wait(30))
status, _ = cluster.run_logged("get", "ocean@v1", "-o", cluster.directory / "second")
wait_until(lambda: read_times, "read of the recovered file", timeout_s=120)
print(f"the node first read the file {read_times[0] - recovered_at:.0f} s after its recovery")
sys.exit(1 if status else 0)

"""The final recheck of a drain reads or syncs only the first file of each batch, and so keeps counting lost copies.

Trigger: another node has a replica of a directory whose first file is small, as in a Zarr store. After the drain has
checked it, the file system of that node's data directory shuts down. With VARIANT=rewrite, the second file is created
again with the same bytes instead, and the node loses power after the drain. CONTROL=1 omits the shutdown or the rewrite.
Expected: after status 0, the version survives the loss of the drained node.
"""

import fcntl
import os
import struct
import time

from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

IS_REWRITE = get_parameter("VARIANT", "shutdown") == "rewrite"
FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2

enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("retired", "failing", "healthy", options=["--download-limit", "1MB"])
data = generate_bytes(MIB)
for name in ("retired", "failing"):
    source = cluster.directory / (f"{name}/store" if IS_REWRITE else f"{name}-store")
    source.mkdir()
    (source / ".zattrs").write_bytes(generate_bytes(get_parameter("FIRST_BYTES", 100), 1))
    (source / "a").write_bytes(data)
    cluster.publish_path("ocean@v1", source, name)
cluster.run_command("seal", "ocean@v1")
cluster.publish_file("slow@v1", generate_bytes(12 * MIB, 2), "retired")

drain = cluster.start_command("drain", "retired")
time.sleep(6)
assert drain.poll() is None, "the drain has ended before the fault"
if IS_REWRITE and not IS_CONTROL:
    (source / "a.tmp").write_bytes(data)
    (source / "a").unlink()
    (source / "a.tmp").rename(source / "a")
elif not IS_CONTROL:
    descriptor = os.open(cluster.directory / "failing", os.O_RDONLY)
    assert os.fstat(descriptor).st_dev != cluster.directory.stat().st_dev, "not a mount point"
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
print(*drain.communicate(timeout=120), f"status {drain.returncode}")
if drain.returncode != 0:
    exit_with_verdict(False, "")
cluster.kill_server("retired")
if IS_REWRITE:
    cluster.cut_power(["failing"], lambda: None, 0)
    cluster.stop_node("failing")
    cluster.start_node("failing")
    print({path.name: path.stat().st_size for path in source.iterdir()})
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the drained node had the only readable copy")

"""A seal accepts a file that has changed since it was hashed, by a write that started before the publication.

Trigger: a model fills a preallocated file on ext4 with one `pwrite`, and `cep publish` runs meanwhile. Linux sets the
timestamps at the start of a write. This one blocks on the second half of its buffer, which maps a file of a blocked
file system. The seal follows the end of that write. CONTROL=1 writes 1 MiB per call.
Expected: the seal exits with 2, or the sealed version has the content of the file.
"""

import mmap
import os
import threading

from harness.recorder import MIB, wait_until
from harness.scale import mount_blocking_filesystem
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

FILE_BYTES = 64 * MIB

cluster = start_cluster("holder", scheduler_count=1)
flag_path = mount_blocking_filesystem(cluster, "buffer")
(cluster.directory / "buffer.source" / "data").write_bytes(b"x" * FILE_BYTES)
data = mmap.mmap(os.open(cluster.directory / "buffer" / "data", os.O_RDONLY), 0, prot=mmap.PROT_READ)
assert data[: FILE_BYTES // 2] == b"x" * (FILE_BYTES // 2)
descriptor = os.open(path := cluster.directory / "a", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, FILE_BYTES)


def write_file():
    call_bytes = MIB if IS_CONTROL else FILE_BYTES
    for offset in range(0, FILE_BYTES, call_bytes):
        assert os.pwrite(descriptor, memoryview(data)[offset : offset + call_bytes], offset) == call_bytes


flag_path.write_text("read")
writer = threading.Thread(target=write_file)
writer.start()
# An uncached read of the publisher waits for the write, which must then end by itself.
timer = threading.Timer(20, flag_path.write_text, [""])
timer.start()
try:
    wait_until(lambda: os.pread(descriptor, 1, 0) == b"x", "start of the write")
    run_logged(cluster, "publish", "ocean@v1", path, "--node", cluster.directory / "holder")
finally:
    timer.cancel()
    flag_path.write_text("")
writer.join()
is_sealed = run_logged(cluster, "seal", "ocean@v1").returncode != 2
exit_with_verdict(is_sealed and cluster.run_json("scrub", "ocean@v1")[0] != 0, "the sealed hashes are not those of the file")

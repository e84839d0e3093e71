"""A seal accepts a file that has changed since it was hashed, by a write that started before the publication.

Trigger: a model fills a preallocated file on ext4 with one large `pwrite`, and `cep publish` starts meanwhile. Linux
sets the timestamps at the start of a write. The seal follows the end of that write. CONTROL=1 writes 1 MiB per call.
Expected: the seal exits with 2, or the sealed version has the content of the file.
"""

import mmap
import os
import threading

from harness.recorder import MIB, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

FILE_BYTES = 768 * MIB

cluster = start_cluster("holder", scheduler_count=1)
path, data = cluster.directory / "a", mmap.mmap(-1, FILE_BYTES)
for _ in range(FILE_BYTES // MIB):
    data.write(b"x" * MIB)
descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, FILE_BYTES)


def write_file():
    call_bytes = MIB if IS_CONTROL else FILE_BYTES
    for offset in range(0, FILE_BYTES, call_bytes):
        assert os.pwrite(descriptor, memoryview(data)[offset : offset + call_bytes], offset) == call_bytes


writer = threading.Thread(target=write_file)
writer.start()
wait_until(lambda: os.pread(descriptor, 1, 0) == b"x", "start of the write")
run_logged(cluster, "publish", "ocean@v1", path, "--node", cluster.directory / "holder")
writer.join()
if run_logged(cluster, "seal", "ocean@v1").returncode == 2:
    exit_with_verdict(False, "")
assert cluster.run_json("scrub", "ocean@v1")[0] == 3, "the publisher has not overtaken the write"
exit_with_verdict(True, "the sealed hashes are not those of the file")

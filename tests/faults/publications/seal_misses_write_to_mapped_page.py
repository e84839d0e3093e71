"""The seal accepts a file that has changed without a new timestamp.

Trigger: a program keeps a file on a tmpfs mapped, and writes to an already dirty page after the publication.
Expected: the seal exits with 2, "has changed since its publication". Otherwise the bytes are sealed but `corrupt`.
CONTROL=1 changes the file with `write`.
"""

import mmap
import os
import sys

from harness.publishing import Cluster, enter_environment
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
path = cluster.write_file("thetao.bin", bytes(100_000))
with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[0] = 1
    cluster.publish_path("ocean@v1", path, "holder")
    if IS_CONTROL:
        os.pwrite(file.fileno(), b"\2", 0)
    else:
        mapping[0] = 2
    status, output = cluster.run_logged("seal", "ocean@v1")
sys.exit(0 if status == 2 and "has changed" in output else 1)

"""Strided parts of one large file take quadratic time on a node, which then reports a blocked disk.

Trigger: 64 ranks on one node each publish a strided part that spans a sparse file of 3,000 GiB. That makes
192,000 parts, one per rank and GiB. The parts have only 32 bytes per GiB, so that hashing is quick.
Expected: the seal names the gaps, and another version can be published meanwhile.
Failure: the seal fails after 62 s with "has been blocked for 60s", and so does the other publication.
CONTROL=1 gives each rank its own file name, with the same number of parts.
"""

import os
import sys

from harness.publishing import Cluster, enter_environment
from harness.script import IS_CONTROL

GIB, GIB_COUNT, RANK_COUNT = 1 << 30, 3000, 64

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
path = cluster.write_file("thetao.bin", b"")
os.truncate(path, GIB * GIB_COUNT)
for rank in range(RANK_COUNT):
    selection = cluster.write_file("part.csv", f"{rank * 8},8,2048,4,{GIB},{GIB_COUNT}".encode())
    cluster.publish_path("ocean@v1", path, "holder", "--selection", selection, f"--as=f{rank if IS_CONTROL else 0}")
_, seal_output = cluster.run_logged("seal", "ocean@v1", timeout_s=900)
other_path = cluster.write_file("other.bin", b"1")
status, _ = cluster.run_logged("publish", "other@v1", other_path, "--node", cluster.directory / "holder")
sys.exit(1 if status or "gap" not in seal_output else 0)

"""The same parts on the same node yield another digest in another order, so a name cannot be sealed again.

Trigger: two latitude bands and the first level of an array are published, sealed and removed. The same three
commands then run in another order, as concurrent ranks do.
Expected: "The same parts yield the same digests" (docs/security.md), so the second seal exits with 0.
Failure: status 2, "was sealed with another digest before it was removed".
CONTROL=1 keeps the order.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL

LEVEL_BYTES, LEVEL_COUNT = 100_000, 4
BAND_BYTES = LEVEL_BYTES // 2

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
path = cluster.write_file("thetao.bin", generate_bytes(LEVEL_BYTES * LEVEL_COUNT))
rows = [f"{offset},{BAND_BYTES},{LEVEL_BYTES},{LEVEL_COUNT}" for offset in (0, BAND_BYTES)] + [f"0,{LEVEL_BYTES}"]


def publish_and_seal(ordered_rows):
    for row in ordered_rows:
        cluster.publish_path("ocean@v1", path, "holder", "--selection", cluster.write_file("part.csv", row.encode()))
    return cluster.run_logged("seal", "ocean@v1")[0]


assert publish_and_seal(rows) == 0, "the first seal failed"
cluster.run_command("rm", "ocean@v1")
sys.exit(1 if publish_and_seal(rows if IS_CONTROL else rows[::-1]) else 0)

"""A successful seal puts a node into a crash loop, and all its versions become unavailable.

Trigger: two nodes publish disjoint parts of a record file. The first publishes the header with the strided
timestamps of all records, and then the contiguous field of the first record. The second has the other fields.
Expected: the seal succeeds, and this version and the node's earlier version are readable.
Failure: the seal exits with 0. The node panics when it binds its parts, and again after every restart.
`cep get` exits with 3 for both versions.
CONTROL=1 swaps the first node's two publications.
"""

import sys
import time

from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL

HEADER_BYTES, RECORD_BYTES, RECORD_COUNT, TIMESTAMP_BYTES = 200_000, 100_000, 4, 8
FIELD_BYTES = RECORD_BYTES - TIMESTAMP_BYTES

enter_environment()
cluster = Cluster()
for node in ("first", "second"):
    cluster.add_holder(node)
data = generate_bytes(HEADER_BYTES + RECORD_BYTES * RECORD_COUNT)
path = cluster.write_file("thetao.bin", data)
cluster.publish_path("earlier@v1", path, "first")
cluster.run_command("seal", "earlier@v1")

parts = [
    ("first", f"0,{HEADER_BYTES}\n{HEADER_BYTES},{TIMESTAMP_BYTES},{RECORD_BYTES},{RECORD_COUNT}"),
    ("first", f"{HEADER_BYTES + TIMESTAMP_BYTES},{FIELD_BYTES}"),
    ("second", f"{HEADER_BYTES + RECORD_BYTES + TIMESTAMP_BYTES},{FIELD_BYTES},{RECORD_BYTES},{RECORD_COUNT - 1}"),
]
for node, row in reversed(parts) if IS_CONTROL else parts:
    cluster.publish_path("ocean@v1", path, node, "--selection", cluster.write_file("part.csv", row.encode()))
is_failed = cluster.run_logged("seal", "ocean@v1")[0] != 0

for _ in range(3):
    if "first" in cluster.list_exited_servers():
        is_failed = True
        print("the node has exited:", cluster.read_log("first").rpartition("panicked")[2].splitlines()[:2])
        cluster.start_server("first")
        time.sleep(2)
for version in ("ocean@v1", "earlier@v1"):
    output = cluster.directory / version
    is_failed |= cluster.run_logged("get", version, "-o", output)[0] != 0 or output.read_bytes() != data
sys.exit(1 if is_failed else 0)

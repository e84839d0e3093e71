"""A contiguous part discards an acknowledged strided part of the same node that it does not cover.

Trigger: a node publishes a strided part, and then a contiguous part of the same file that lies within the
strided part's bounds and has at least as many bytes.
Expected: both parts stay. Case `gap`: disjoint parts that cover the file seal. Case `disagreement`: a strided
part whose bytes differ from another node's fails the seal with status 2. Case `replica`: a strided replica
is served after the other holder's death.
Failure: the seal reports a gap; the seal succeeds in spite of the disagreement; `cep get` exits with 3.
CONTROL=1 publishes the same parts with the strided one last.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL

RECORD_BYTES, RECORD_COUNT, TIMESTAMP_BYTES = 100_000, 3, 8

enter_environment()
cluster = Cluster()
for node in ("first", "second"):
    cluster.add_holder(node)
data = generate_bytes(RECORD_BYTES * RECORD_COUNT)
path = cluster.write_file("records.bin", data)
changed_path = cluster.write_file("changed/records.bin", bytes([data[0] ^ 1]) + data[1:])
timestamps = f"0,{TIMESTAMP_BYTES},{RECORD_BYTES},{RECORD_COUNT}"
fields = [f"{x * RECORD_BYTES + TIMESTAMP_BYTES},{RECORD_BYTES - TIMESTAMP_BYTES}" for x in range(RECORD_COUNT)]


def publish_rows(version, source, rows):
    for row in reversed(rows) if IS_CONTROL else rows:
        selection = cluster.write_file("part.csv", row.encode())
        cluster.publish_path(version, source, "first", "--selection", selection)


publish_rows("gap@v1", path, [timestamps, *fields])
is_failed = cluster.run_logged("seal", "gap@v1")[0] != 0

cluster.publish_path("disagreement@v1", path, "second")
publish_rows("disagreement@v1", changed_path, [timestamps, fields[0]])
is_failed |= cluster.run_logged("seal", "disagreement@v1")[0] != 2

cluster.publish_path("replica@v1", path, "second")
publish_rows("replica@v1", path, [timestamps, fields[0]])
cluster.run_command("seal", "replica@v1")
cluster.kill_server("second")
options = ["--range", timestamps.replace(",", ":"), "-o", cluster.directory / "output"]
is_failed |= cluster.run_logged("get", "replica@v1", *options)[0] != 0
sys.exit(1 if is_failed else 0)

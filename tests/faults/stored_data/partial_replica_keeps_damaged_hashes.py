"""A replica of a part of a segment never rebuilds lost hashes, although a holder of the segment runs.

CONTROL=1 publishes the whole segment as the replica.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("first", "second")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "first")
result, _ = cluster.publish_piece("ocean@v1", data, "second", 0, len(data) if IS_CONTROL else 2 * MIB)
assert result.returncode == 0, result.stderr
cluster.stop_node("second")
(trees_path,) = cluster.list_node_files("second", "*.trees")
trees_path.write_bytes(bytes(trees_path.stat().st_size))
cluster.start_node("second")
cluster.run_json("scrub", "ocean@v1")
time.sleep(5)
cluster.stop_node("first")
status, _ = cluster.run_json("get", "ocean@v1", "a", "--range", f"0:{MIB}", "-o", cluster.directory / "output", "--timeout", "50s")
assert status != 2, "invalid arguments"
exit_with_verdict(status != 0, "the bytes of an intact replica are unavailable")

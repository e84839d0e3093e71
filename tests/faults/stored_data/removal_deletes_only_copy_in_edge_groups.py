"""A plain `cep rm` deletes the only copy of drained bytes, which is in the edge groups of a strided replica.

Trigger: a second node publishes a tenth of a file as a strided replica. The drain of the first node counts its edge
groups, so it pins nothing. The first node is retired. CONTROL=1 publishes no replica, so the drain pins the file.
Expected: without `--delete-pinned-copies`, `cep rm` exits with 2, or the node keeps those bytes.
"""

import time

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

ROW_BYTES, TILE_BYTES, ROW_COUNT = 4096, 410, 1024

cluster = start_cluster("retired", "remaining", scheduler_count=1)
data = generate_bytes(ROW_BYTES * ROW_COUNT)
[original] = cluster.publish_file("ocean@v1", data, "retired")
if not IS_CONTROL:
    tile, selection = cluster.directory / "tile", cluster.directory / "selection.csv"
    tile.write_bytes(b"".join(data[x : x + TILE_BYTES].ljust(ROW_BYTES, b"\0") for x in range(0, len(data), ROW_BYTES)))
    selection.write_text(f"0,{TILE_BYTES},{ROW_BYTES},{ROW_COUNT}")
    cluster.publish_path("ocean@v1", tile, "remaining", "--as=a", "--selection", selection)
assert cluster.run_json("drain", "retired")[0] == 0, "the drain has failed"
cluster.stop_node("retired")
original.unlink()
assert cluster.download_file("ocean@v1", data) == 0, "the drained version is unreadable"
status = run_logged(cluster, "rm", "ocean@v1").returncode
time.sleep(4)
stored_bytes = sum(path.stat().st_size for path in cluster.list_node_files("remaining", "*") if path.is_file())
print("bytes in the data directory:", stored_bytes)
exit_with_verdict(status == 0 and stored_bytes < len(data) // 2, "a plain rm has deleted the only copy of 90% of the file")

"""A strided replica from the path of a sealed file displaces that whole copy by edge groups.

Trigger: after the seal, the holder publishes a tile of the same file, with an edge in every group. One byte of its
file of edge groups is then damaged. CONTROL=1 publishes the tile from another path.
Expected: the download succeeds, since the published file is intact.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster = start_cluster("holder", scheduler_count=1)
data, selection = generate_bytes(4 * MIB), cluster.directory / "tile.csv"
(path,) = cluster.publish_file("ocean@v1", data, "holder")
selection.write_text("offset,length\n" + "".join(f"{offset},100\n" for offset in range(0, len(data), 4096)))
if IS_CONTROL:
    path = cluster.directory / "tile"
    path.write_bytes(data)
cluster.publish_path("ocean@v1", path, "holder", "--as=a", "--selection", selection)
flip_byte(cluster.list_node_files("holder", "*.edges")[0], 1000)
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the intact published file is not served")

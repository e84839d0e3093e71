"""A contiguous replica of a version that was published in tiles crashes the node.

Trigger: four ranks publish longitude bands, as examples/mpi_publish.sh does. After the seal, another node
publishes the first half of the file, with identical bytes.
Expected: "Identical bytes with any boundaries add a replica": status 0, and the node serves that half.
Failure: the node panics and exits, and `cep publish` exits with 1 after 10 s.
CONTROL=1 publishes four contiguous quarters in place of the tiles.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL

ROW_BYTES, ROW_COUNT, RANK_COUNT = 2880, 360, 4

enter_environment()
cluster = Cluster()
for node in ("origin", "replica"):
    cluster.add_holder(node)
data = generate_bytes(ROW_BYTES * ROW_COUNT)
path = cluster.write_file("thetao.bin", data)
for rank in range(RANK_COUNT):
    length = (len(data) if IS_CONTROL else ROW_BYTES) // RANK_COUNT
    row = f"{rank * length},{length}" + ("" if IS_CONTROL else f",{ROW_BYTES},{ROW_COUNT}")
    cluster.publish_path("ocean@v1", path, "origin", "--selection", cluster.write_file("part.csv", row.encode()))
cluster.run_command("seal", "ocean@v1")

expected = data[: len(data) // 2]
options = ["--node", cluster.directory / "replica", "--as=thetao.bin", "--offset=0", f"--file-size={len(data)}"]
status, _ = cluster.run_logged("publish", "ocean@v1", cluster.write_file("half.bin", expected), *options)
if status or cluster.list_exited_servers():
    print("exited:", cluster.list_exited_servers())
    print(cluster.read_log("replica").rpartition("panicked")[2].splitlines()[:2])
    sys.exit(1)
cluster.kill_server("origin")
output = cluster.directory / "output"
status, _ = cluster.run_logged("get", "ocean@v1", f"--range=0:{len(expected)}", "-o", output)
sys.exit(1 if status or output.read_bytes() != expected else 0)

"""A strided replica is accepted, but its node serves only the first 16 MiB of its groups.

Trigger: a second node publishes 1 KiB of every 4 KiB of a sealed file of 20 MiB, and the original is deleted.
Expected: all bytes of the replica are readable.
Failure: `publish` exits with 0 and a warning, and `get` exits with 3.
CONTROL=1 uses a file of 12 MiB.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
for node in ("first", "second"):
    cluster.add_holder(node)
data = generate_bytes((12 if IS_CONTROL else 20) * MIB)
original_path = cluster.write_file("original/a", data)
cluster.publish_path("ocean@v1", original_path, "first")
cluster.run_command("seal", "ocean@v1")
selection = ["--selection", cluster.write_file("tile.csv", f"0,1024,4096,{len(data) // 4096}".encode())]
cluster.publish_path("ocean@v1", cluster.write_file("replica/a", data), "second", *selection)
original_path.unlink()
cluster.kill_server("first")
status, _ = cluster.run_logged("get", "ocean@v1", "a", *selection, "-o", cluster.directory / "output")
assert status in (0, 3), "unexpected status"
sys.exit(int(status != 0))

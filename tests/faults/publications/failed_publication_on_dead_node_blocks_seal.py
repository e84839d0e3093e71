"""A publication that has failed because its node died prevents the seal of a complete version.

Trigger: a node dies while its publisher hashes, and `publish` fails. The same path is published on another node.
In the control, the first node is restarted before the seal.
Expected: "A publication that has failed is not sealed", so the seal exits with 0.
Failure: status 2, "has not finished; wait for it, publish it again". The withdrawal is only in the dead node's directory.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("first", "second")
path = cluster.directory / "a"
with open(path, "wb") as file:
    file.truncate(1 << 30)
publisher = cluster.start_hashing_publisher("first", "publish", "ocean@v1", path, "--node", cluster.directory / "first")
cluster.kill_server("first")
assert publisher.wait() != 0, "the publication has succeeded"
cluster.publish_path("ocean@v1", path, "second")
if IS_CONTROL:
    cluster.start_node("first")
status = run_logged(cluster, "seal", "ocean@v1").returncode
exit_with_verdict(status != 0, f"seal status {status}")

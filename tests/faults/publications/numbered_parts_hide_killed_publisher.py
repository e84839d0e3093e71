"""With `--part`, a version seals without a word although a publisher was killed while it hashed.

Trigger: as documented, "a publisher with several publications gives --part to its last one". Its first publication is
killed, and its script continues. In the control, no publication has `--part`.
Expected: the seal fails or warns, since no part number covers the killed publication.
Failure: status 0 without the file, and no message. The documented safeguard turns the new check off.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder")
node_directory = cluster.directory / "holder"
with open(cluster.directory / "thetao", "wb") as file:
    file.truncate(4 << 30)
(cluster.directory / "so").write_bytes(b"so")
publisher = cluster.start_hashing_publisher("holder", "publish", "ocean@v1", cluster.directory / "thetao", "--node", node_directory)
publisher.kill()
publisher.wait()
cluster.publish_path("ocean@v1", cluster.directory / "so", "holder", *([] if IS_CONTROL else ["--part", "0/1"]))
result = run_logged(cluster, "seal", "ocean@v1")
exit_with_verdict(result.returncode == 0 and "thetao" not in result.stderr, "sealed without the killed publication")

"""The documented recovery of `orphaned/` deletes the only copies if `versions/ID` exists.

Trigger: the schedulers lose a drained version, and a new version on the same node takes its ID. The
operator follows docs/recovery.md: restore the schedulers, stop the node, and
`mv orphaned/ID.RANDOM versions/ID`. The new version has created `versions/ID`, so `mv` moves the
directory into it, and exits with 0. In the control, the new version is published on another node.
Expected: the pinned copies are served again.
Failure: the restarted node deletes `versions/ID` recursively, including the pinned copies.
"""

import subprocess
import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(4 * MIB)
# The backup has the version while it is open, so both seals give it the same ID.
(cluster.directory / "draft").write_bytes(data)
cluster.publish_path("ocean@v1", cluster.directory / "draft", "source", "--as=a")
time.sleep(1)
cluster.back_up_schedulers("older")
[path] = cluster.publish_file("ocean@v1", data, "source")
assert cluster.run_json("drain", "source")[0] == 0, "the drain failed"
path.unlink()
[version_directory] = (cluster.directory / "target" / "versions").iterdir()
time.sleep(1)
cluster.back_up_schedulers("newer")

cluster.restore_schedulers("older")
wait_until(lambda: cluster.is_node_alive("target") and cluster.is_node_alive("source"), "attachment")
cluster.add_nodes("spare")
(cluster.directory / "other").write_bytes(generate_bytes(MIB, 1))
cluster.publish_path("ocean@v1", cluster.directory / "other", "spare" if IS_CONTROL else "target", "--as=a")
cluster.run_command("seal", "ocean@v1", "--ignore-lost-parts", "--expect-files", 1)
assert IS_CONTROL or list(version_directory.parent.iterdir()) == [version_directory], "the IDs have not collided"
time.sleep(3)

cluster.stop_node("target")
cluster.restore_schedulers("newer")
orphans = list((cluster.directory / "target").glob("orphaned/*"))
print("orphaned:", [x.name for x in orphans], "versions/ID exists:", version_directory.exists())
for orphan in orphans:
    subprocess.run(["mv", orphan, version_directory], check=True)
cluster.start_node("target")
time.sleep(3)
status = cluster.download_file("ocean@v1", data)
exit_with_verdict(
    status != 0, f"the pinned copies are not served; get status {status}"
)

"""Orphaned pinned copies do not return while their node has other segments of the same version.

Trigger: a backup has a version while it is open. The version is sealed, and drained to `target`. After a restore, it
is sealed with the same content, of which `target` publishes one file. The later backup is then restored.
Expected: `target` serves its pinned copies again, which the catalog places on it.
Failure: they stay in `orphaned/`, and `cep get` exits with 3.
CONTROL=1 restores the later backup without the second seal.
"""

import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster


def restore_schedulers(label):
    cluster.restore_schedulers(label)
    wait_until(lambda: cluster.is_node_alive("source") and cluster.is_node_alive("target"), "attachment")


cluster = start_cluster("source", "target")
data = generate_bytes(MIB)
for name in "ab":
    (cluster.directory / name).write_bytes(data)
    cluster.publish_path("ocean@v1", cluster.directory / name, "source")
time.sleep(1)
cluster.back_up_schedulers("open")
cluster.run_command("seal", "ocean@v1")
cluster.run_command("drain", "source")
time.sleep(1)
cluster.back_up_schedulers("drained")

restore_schedulers("open")
cluster.run_command("drain", "source", "--cancel")
for name, node in [("a", "source"), ("b", "source"), ("b", "target")]:
    cluster.publish_path("ocean@v1", cluster.directory / name, node)
if not IS_CONTROL:
    cluster.run_command("seal", "ocean@v1")
restore_schedulers("drained")
cluster.stop_node("source")
status = cluster.download_file("ocean@v1", data)
assert cluster.list_node_files("target", "*.data"), "the pinned copies were deleted"
exit_with_verdict(status != 0, f"get status {status}")

"""Nodes delete the only copies of a republished version when the schedulers lose it.

Trigger: `ocean@v1` is sealed, removed, and later published again and drained. The schedulers are then
restored from a backup that was taken between the removal and the second publication.
Expected: the pinned copies of a version that the schedulers have lost are kept, or moved to
`orphaned/`, so that a newer backup makes them readable again.
Failure: the node deletes them within a second. After the newer backup is restored, `cep get` exits with 3.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(4 * MIB)
if not IS_CONTROL:
    cluster.publish_file("ocean@v1", data, "source")
    cluster.run_command("rm", "ocean@v1")
time.sleep(1)
cluster.back_up_schedulers("older")
[path] = cluster.publish_file("ocean@v1", data, "source")
assert cluster.run_json("drain", "source")[0] == 0, "the drain failed"
cluster.stop_node("source")
path.unlink()
cluster.back_up_schedulers("newer")
cluster.restore_schedulers("older")
time.sleep(8)
data_files = cluster.list_node_files("target", "*.data")
print("data files after the restore of the older backup:", len(data_files))
cluster.restore_schedulers("newer")
if cluster.processes["target"].poll() is not None:
    cluster.start_node("target")
status = cluster.download_file("ocean@v1", data)
exit_with_verdict(not data_files, f"the pinned copies were deleted; get status {status}")

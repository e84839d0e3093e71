"""A drain exits with 0 although the node has the only pinned copies of a lost version.

Trigger: the schedulers are restored from a backup without a drained version, and a rerun of the model seals that name
again on another node. The pinned copies move to `orphaned/`. Their node is drained and retired, and the later backup
is restored. In the control, the name is not sealed again.
Expected: "It fails if the node has pinned copies of a lost version".
Failure: status 0, and the version is unavailable after the documented recovery.
"""

import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(4 * MIB)
time.sleep(1)
cluster.back_up_schedulers("older")
[path] = cluster.publish_file("ocean@v1", data, "source")
assert cluster.run_json("drain", "source")[0] == 0, "the first drain failed"
cluster.stop_node("source")
path.unlink()
cluster.back_up_schedulers("newer")
cluster.restore_schedulers("older")
wait_until(lambda: cluster.is_node_alive("target"), "attachment")
cluster.add_nodes("spare")
if not IS_CONTROL:
    cluster.publish_file("ocean@v1", generate_bytes(MIB, 1), "spare")
time.sleep(3)
print("pinned:", [str(x.relative_to(cluster.directory)) for x in cluster.list_node_files("target", "*.data")])
status = cluster.run_json("drain", "target")[0]
if status == 0:
    cluster.stop_node("target")
cluster.restore_schedulers("newer")
time.sleep(3)
get_status = cluster.download_file("ocean@v1", data)
exit_with_verdict(get_status != 0, f"drain status {status}, get status {get_status}")

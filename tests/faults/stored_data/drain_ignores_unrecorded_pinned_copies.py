"""A draining node never records its pinned copies again, so its drain copies nothing and exits with 0.

Trigger: `source` is drained to `target` and retired. The schedulers are restored from a backup that has
the version, but not that drain. The operator drains `target`, and then follows docs/recovery.md:
"Restart the nodes, which record their pinned copies again. Repeat the drains."
In the control, no drain precedes the restart.
Expected: after a drain with status 0, the version is readable without `target`.
Failure: both drains exit with 0 after copying 0 bytes, and the only copy is lost with the node.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "source")
time.sleep(1)
cluster.back_up_schedulers("older")
assert cluster.run_json("drain", "source")[0] == 0, "the drain failed"
cluster.stop_node("source")
cluster.restore_schedulers("older")
cluster.add_nodes("spare")
if not IS_CONTROL:
    cluster.run_json("drain", "target")
cluster.stop_node("target")
cluster.start_node("target")
time.sleep(3)
print("availability:", cluster.get_availability("ocean@v1"), "ls --node:", cluster.list_holdings("target"))
status, _ = cluster.run_json("drain", "target")
cluster.stop_node("target")
is_lost = status == 0 and cluster.download_file("ocean@v1", data) != 0
exit_with_verdict(is_lost, "the version is lost after a drain with status 0")

"""A node that missed a removal under e2b03d5 keeps its pinned copies after the upgrade, and cannot be drained.

Trigger: `rm --delete-pinned-copies` while the node is stopped, a snapshot, and the upgrade. The control has no snapshot.
Expected: "An old directory catches up with seals and removals", and the drain exits with 0.
Failure: status 1, "pinned copies of versions that the schedulers have lost; restore the schedulers from a later backup".
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.upgrades import OLD_BINARY, start_old_cluster, upgrade_cluster

cluster = start_old_cluster("source", "target")
for name in [] if IS_CONTROL else cluster.schedulers:
    cluster.commands[name] += ["--snapshot-threshold", "1KiB"]
upgrade_cluster(cluster, OLD_BINARY)
cluster.publish_file("ocean@v1", generate_bytes(MIB), "source")
cluster.run_command("replicate", "ocean@v1", "--copies", 2)
cluster.stop_node("target")
cluster.run_command("rm", "ocean@v1", "--delete-pinned-copies")
for index in range(40):
    cluster.publish_file(f"other@v{index}", b"x", "source")
upgrade_cluster(cluster)
cluster.start_node("target")
time.sleep(2)
status = cluster.run_json("drain", "target")[0]
exit_with_verdict(status != 0, f"drain status {status}")

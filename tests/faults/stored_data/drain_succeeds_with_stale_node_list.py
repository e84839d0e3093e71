"""A drain exits with 0 although it was cancelled, or its counted node died, while it waited for the draining node.

Trigger: a node with a replica elsewhere is down when its drain starts, and returns 9 s later. Before it returns, the drain
is cancelled, and afterwards a new version is sealed on it. With VARIANT=death, the other holder is killed instead.
CONTROL=1 does neither.
Expected: after status 0, every version survives the loss of the node.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

VARIANT = "none" if IS_CONTROL else get_parameter("VARIANT", "cancel")

cluster = start_cluster("retired", "other", "spare")
data, version = generate_bytes(MIB), "ocean@v1"
cluster.publish_file(version, data, "retired", "other")
cluster.stop_node("retired")
# A new leader lists no nodes for 6 s while one is absent.
time.sleep(7)
drain = cluster.start_command("drain", "retired")
time.sleep(2)
if VARIANT == "cancel":
    cluster.run_command("drain", "retired", "--cancel")
elif VARIANT == "death":
    cluster.kill_server("other")
# The drain's last attempts are 7 and 15 s after its start.
time.sleep(7)
cluster.start_node("retired")
if VARIANT == "cancel":
    version = "ocean@v2"
    cluster.publish_file(version, data, "retired")
print(*drain.communicate(timeout=90), f"status {drain.returncode}")
if drain.returncode != 0:
    exit_with_verdict(False, "")
cluster.stop_node("retired")
exit_with_verdict(cluster.download_file(version, data) != 0, "the drained node had the only copy")

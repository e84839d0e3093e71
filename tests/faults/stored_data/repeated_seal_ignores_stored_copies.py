"""After a restore and a second seal, readers ignore the pinned copies and replicas of a running node.

Trigger: the schedulers return to a backup from between `publish` and `seal`. The version is published and sealed again,
with the same ID and digest. Its publisher's node then dies. REPLICA=1 uses a replica in place of a pinned copy.
CONTROL=1 takes the backup after the seal.
Expected: the other node serves the version.
Failure: status 3, and the catalog lists nothing on that node until its restart or the next election.
"""

import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

cluster = start_cluster("original", "copy")
data, path = generate_bytes(MIB), cluster.directory / "a"
path.write_bytes(data)
cluster.publish_path("ocean@v1", path, "original")
cluster.back_up_schedulers("open")
cluster.run_command("seal", "ocean@v1")
cluster.back_up_schedulers("sealed")
if get_parameter("REPLICA", 0):
    cluster.publish_file("ocean@v1", data, "copy")
else:
    cluster.run_command("replicate", "ocean@v1", "--copies", 2)
cluster.restore_schedulers("sealed" if IS_CONTROL else "open")
wait_until(lambda: cluster.is_node_alive("original") and cluster.is_node_alive("copy"), "attachment of the nodes")
time.sleep(2)
cluster.publish_path("ocean@v1", path, "original")
cluster.run_command("seal", "ocean@v1")
time.sleep(5)
cluster.stop_node("original")
status = cluster.download_file("ocean@v1", data)
print("holdings of the running node:", cluster.list_holdings("copy"))
exit_with_verdict(status != 0, f"cep get has exited with {status}, although a running node has every byte")

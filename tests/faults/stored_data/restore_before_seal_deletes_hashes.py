"""A backup from between a publication and its seal makes nodes delete that publication.

Trigger: the schedulers are backed up after `cep publish` and before `cep seal`, and are later restored
from that backup. Afterwards they are restored from a backup that has the seal.
CONTROL=1 takes the earlier backup before the publication.
Expected: "The node keeps its hashes, until a new version takes its name or its ID"
(docs/publishing.md), so the version is readable with the later backup.
Failure: the node deletes them. With the earlier backup, which has the publication, the seal exits with 2,
"has lost the publication". With the later one, `cep get` exits with 3 for an intact file on a live node.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, data = SchedulerCluster(), generate_bytes(100_000)
cluster.add_holder("holder")
if IS_CONTROL:
    cluster.create_backups("earlier")
cluster.publish_file("ocean@v1", data, "holder", is_sealed=False)
if not IS_CONTROL:
    cluster.create_backups("earlier")
cluster.run_command("seal", "ocean@v1")
cluster.create_backups("later")
time.sleep(2)
cluster.restore_backups("earlier")
cluster.wait_for_nodes("holder")
time.sleep(4)
print(cluster.run_command("seal", "ocean@v1", "--dry-run", check=False).stderr.strip())
cluster.restore_backups("later")
cluster.wait_for_nodes("holder")
result = cluster.download_file("ocean@v1", data)
files = sorted(path.name for path in (cluster.directory / "holder" / "versions").rglob("*.*"))
exit_with_verdict(result != (0, True), f"get status {result[0]}, the node has the files {files}")

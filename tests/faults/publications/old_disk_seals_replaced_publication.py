"""A node directory that was copied during a publication makes the seal drop that publication.

Trigger: a directory is published with `--part 0/1`, gains a file, and is published again with status 0. The node's
data directory is copied while the second publisher hashes, and the node later returns with that copy.
In the control, the copy is made before the second publisher starts.
Expected: the seal exits with 2, "has lost the publication of".
Failure: the seal exits with 0 without the acknowledged file. The copied marker makes the run "interrupted".
"""

import shutil
import signal

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder")
source, node_directory, backup = (cluster.directory / x for x in ("run", "holder", "holder.backup"))
source.mkdir()
(source / "a").write_bytes(b"a" * 1000)
arguments = ["publish", "ocean@v1", source, "--node", node_directory, "--part", "0/1"]
cluster.run_command(*arguments)
with open(source / "b", "wb") as file:
    file.truncate(1 << 30)
if IS_CONTROL:
    shutil.copytree(node_directory, backup)
publisher = cluster.start_hashing_publisher("holder", *arguments)
if not IS_CONTROL:
    publisher.send_signal(signal.SIGSTOP)  # Makes the copy atomic, like a snapshot.
    shutil.copytree(node_directory, backup)
    publisher.send_signal(signal.SIGCONT)
assert publisher.wait() == 0, "the second publication failed"
cluster.stop_node("holder")
shutil.rmtree(node_directory)
backup.rename(node_directory)
cluster.start_node("holder")
status = run_logged(cluster, "seal", "ocean@v1").returncode
has_file = run_logged(cluster, "get", "ocean@v1", "b", "--dry-run").returncode == 0
exit_with_verdict(status == 0 and not has_file, "sealed without the acknowledged file `b`")

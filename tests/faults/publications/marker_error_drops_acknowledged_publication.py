"""The seal omits an acknowledged publication after one I/O error at the node's start.

Trigger: that of old_disk_seals_replaced_publication.py,
and each thread's first open or removal of the stale marker fails with EIO. CONTROL=1 omits the error.
Expected: the seal exits with 2, "has lost the publication of".
Failure: status 0 without the acknowledged file. The error is only logged, and the
monitor then records the marker as interrupted.
"""

import shutil
import signal
import time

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
publisher = cluster.start_hashing_publisher("holder", *arguments)
publisher.send_signal(signal.SIGSTOP)  # Makes the copy atomic, like a snapshot.
shutil.copytree(node_directory, backup)
publisher.send_signal(signal.SIGCONT)
assert publisher.wait() == 0, "the second publication failed"
cluster.stop_node("holder")
shutil.rmtree(node_directory)
backup.rename(node_directory)
trace_path = cluster.directory / "trace"
[marker] = node_directory.glob("incoming/*.marker")
if not IS_CONTROL:
    cluster.commands["holder"][:0] = [
        "strace",
        "-f",
        "-qq",
        f"-o{trace_path}",
        f"-P{marker}",
        "-einject=openat,unlink,unlinkat:error=EIO:when=1",
    ]
cluster.start_node("holder")
time.sleep(2)
assert IS_CONTROL or "INJECTED" in trace_path.read_text(), "no error was injected"
for _ in range(10):
    result = run_logged(cluster, "seal", "ocean@v1")
    if "Input/output error" not in result.stderr:
        break
status = result.returncode
assert status == 0 or "has lost the publication" in result.stderr, "unexpected error"
has_file = run_logged(cluster, "get", "ocean@v1", "b", "--dry-run").returncode == 0
exit_with_verdict(status == 0 and not has_file, "sealed without the acknowledged file `b`")

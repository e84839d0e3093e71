"""A drain exits with 0 if its live node fails to list what it stores.

Trigger: that of drain_ignores_orphaned_copies.py,
and listings of `orphaned/` fail with EIO. With MODE=pause, the node is paused instead.
CONTROL=1 omits the fault.
Expected: "It fails if the node has data of a lost version or pinned copies in `orphaned/`".
Failure: `record_stored_copies` drops the node's error unless a version of the catalog has unavailable bytes.
"""

import os
import signal
import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("source", "target")
data = generate_bytes(MIB)
time.sleep(1)
cluster.back_up_schedulers("older")
[path] = cluster.publish_file("ocean@v1", data, "source")
cluster.run_command("drain", "source")
cluster.stop_node("source")
path.unlink()
cluster.restore_schedulers("older")
wait_until(lambda: cluster.is_node_alive("target"), "attachment")
cluster.add_nodes("spare")
cluster.publish_file("ocean@v1", generate_bytes(MIB, 1), "spare")
cluster.stop_node("target")
cluster.start_node("target")
orphaned_directory = cluster.directory / "target" / "orphaned"
wait_until(lambda: list(orphaned_directory.glob("*/*.data")), "orphaned copy")
if not IS_CONTROL and os.environ.get("MODE") == "pause":
    cluster.processes["target"].send_signal(signal.SIGSTOP)
elif not IS_CONTROL:
    cluster.stop_node("target")
    cluster.commands["target"][:0] = [
        "strace",
        "-f",
        "-qq",
        "-o/dev/null",
        f"-P{orphaned_directory}",
        "-einject=getdents64:error=EIO",
    ]
    cluster.start_node("target")
status = run_logged(cluster, "drain", "target").returncode
exit_with_verdict(status == 0, "status 0, and the node has the only copy")

"""A node exits at every start if one record file returns EIO, although its mirror is intact.

Trigger: after a drain, reads of the target's `N.segments` fail with EIO, as for a bad sector (a FUSE file
is bind-mounted over it). The target restarts. In the control, the same file has wrong bytes instead.
Expected: the file is ignored with a warning, `N.mirror` replaces it, and the version is readable.
Failure: the node exits with 1, so every version on it is unavailable.
"""

import errno
import subprocess
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "source")
assert cluster.run_json("drain", "source")[0] == 0, "the drain failed"
cluster.stop_node("source")
cluster.stop_node("target")
[index_path] = cluster.list_node_files("target", "*.segments")
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"index": bytes(index_path.stat().st_size)})
if not IS_CONTROL:
    disk.read_hook = lambda *_: errno.EIO
subprocess.run(["mount", "--bind", disk.mount_point / "index", index_path], check=True)
cluster.start_server("target")
time.sleep(3)
print((cluster.directory / "target.log").read_text().splitlines()[-1].replace(str(cluster.directory), ""))
status = cluster.download_file("ocean@v1", data)
exit_with_verdict(status != 0, f"node status {cluster.processes['target'].poll()}, get status {status}")

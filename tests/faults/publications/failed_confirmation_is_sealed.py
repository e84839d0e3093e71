"""A publisher exits with 1 because its disk fails during the confirmation, and is sealed nevertheless.

Trigger: the confirmation reaches the disk, and then its removal and the withdrawal fail with EIO. The node is down meanwhile.
Expected: the seal has the content of the last publication with status 0.
CONTROL=1 injects no error.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.recorder import wait_until
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
cluster.publish_path("ocean@v1", cluster.write_file("first/a", b"first"), "holder")
node_directory, trace_path = cluster.directory / "holder", cluster.write_file("trace", b"")
# The outcomes are the only positioned writes and syncs of the main thread.
prefix = ["strace", "-o", trace_path, "--inject=fdatasync:delay_enter=3s"]
if not IS_CONTROL:
    prefix += ["--inject=unlink,unlinkat:error=EIO", "--inject=pwrite64:error=EIO:when=2+"]
path = cluster.write_file("second/a", b"second")
publisher = cluster.start_command("publish", "ocean@v1", path, "--node", node_directory, prefix=prefix)
wait_until(lambda: '"c", 1, 0' in trace_path.read_text(), "acknowledgement")
cluster.kill_server("holder")
print(publisher.communicate()[0])
assert publisher.returncode == (0 if IS_CONTROL else 1), "unexpected status"
cluster.start_server("holder")
cluster.run_logged("seal", "ocean@v1")
sys.exit(int(not cluster.run_logged("get", "ocean@v1", "-o", "-")[1].startswith("second" if IS_CONTROL else "first")))

"""A publisher that is killed together with its node replaces an acknowledged publication.

Trigger: the schedulers have recorded a second publication of a file. Its publisher, which strace delays before it
writes its outcome, is killed while the node is down.
Expected: the seal fails, or has the acknowledged content.
Failure: it has the content of the killed publisher.
CONTROL=1 leaves the node running.
"""

import os
import signal
import sys
import time
from pathlib import Path

from harness.publishing import Cluster, enter_environment
from harness.recorder import wait_until
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
cluster.publish_path("ocean@v1", cluster.write_file("first/a", b"acknowledged"), "holder")
node_directory, trace_path = cluster.directory / "holder", cluster.write_file("trace", b"")
# The outcome is the only positioned write of the main thread.
prefix = ["strace", "-o", trace_path, "--trace=pwrite64", "--inject=pwrite64:delay_enter=600s"]
path = cluster.write_file("second/a", b"killed")
tracer = cluster.start_command("publish", "ocean@v1", path, "--node", node_directory, prefix=prefix)
wait_until(lambda: '"c"' in trace_path.read_text(), "acknowledgement")
if not IS_CONTROL:
    cluster.kill_server("holder")
os.kill(int(Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text()), signal.SIGKILL)
tracer.kill()
tracer.communicate()
time.sleep(0.5)
if not IS_CONTROL:
    cluster.start_server("holder")
cluster.run_logged("seal", "ocean@v1")
sys.exit(int(cluster.run_logged("get", "ocean@v1", "-o", "-")[1].startswith("killed")))

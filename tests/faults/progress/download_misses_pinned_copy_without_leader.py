"""A running download exits with 3 although a live node has had a pinned copy for 10 s.

Trigger: a download runs while its only holder is drained with status 0. Ten seconds later the drained
node stops, and the schedulers have no majority for 30 s. In the control, the drain precedes the download.
Expected: the download completes, at the latest when a leader returns.
Failure: it ends with status 3 and the reason `unreachable`, because it knows only the drained holder.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(64 * MIB)
cluster.publish_file("ocean@v1", data, "source")
if IS_CONTROL:
    cluster.run_command("drain", "source")
run = cluster.start_get("ocean@v1", "output", data, "a", "--download-limit", "2MB", "--timeout", "120s")
time.sleep(2)
cluster.run_command("drain", "source")
time.sleep(10)
for name in (*cluster.schedulers[:2], "source"):
    cluster.kill_server(name)
time.sleep(30)
for name in cluster.schedulers[:2]:
    cluster.start_server(name)
status = run.process.wait()
exit_with_verdict(status != 0 or not run.verify_output(), f"status {status}: {run.get_summary().get('error')}")

"""Where locks exclude only one host, two nodes run in one data directory.

Trigger: a second node starts on another mount of a running node's data directory, as with sshfs.
Expected: it exits with 1, because the directory is in use.
Failure: it starts to serve, with the identity of the first one.
CONTROL=1 starts it on the same mount.
"""

import subprocess

from harness.downloads import start_cluster
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster = start_cluster(holder_count=0)
first_path, second_path = cluster.directory / "holder", cluster.directory / "second"
for mount_point in (first_path, second_path):
    mount_view(cluster.directory / "shared", mount_point)
cluster.add_holder("holder")
command = [str(argument) for argument in cluster.commands["holder"]]
if not IS_CONTROL:
    command[command.index(str(first_path))] = str(second_path)
log_path = cluster.directory / "second.log"
with open(log_path, "wb") as log:
    second = subprocess.Popen(command, stderr=log)
wait_until(lambda: second.poll() is not None or "serving" in log_path.read_text(), "start of the second node")
second.kill()
log_text = log_path.read_text()
assert "serving" in log_text or "in use" in log_text, log_text
exit_with_verdict("serving" in log_text, log_text)

"""Where locks exclude only one host, a second scheduler replaces the log of a running one.

Trigger: a second scheduler starts on another mount of a running scheduler's data directory, as with sshfs. The first one
then seals a version, and is restarted.
Expected: the second one exits with 1, and the version survives the restart.
Failure: the first one has appended to a deleted file, so the version is gone.
CONTROL=1 starts the second one on the same mount.
"""

import subprocess

from harness.downloads import publish_files, start_cluster
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster = start_cluster()
first_path, second_path = cluster.directory / "scheduler-0", cluster.directory / "second"
mount_view(first_path, second_path)
command = [*cluster.commands["scheduler-0"], "--listen", "127.0.0.1:7399"]
if not IS_CONTROL:
    command[command.index(str(first_path))] = str(second_path)
log_path = cluster.directory / "second.log"
with open(log_path, "wb") as log:
    second = subprocess.Popen(command, stderr=log)
wait_until(lambda: second.poll() is not None or "starting" in log_path.read_text(), "start of the second scheduler")
second.kill()
status = second.wait()
publish_files(cluster, "ocean@v1", {"a": b"content"})
cluster.kill_server("scheduler-0")
cluster.start_server("scheduler-0")
wait_until(cluster.get_leader, "leader")
has_version = "ocean@v1" in cluster.run_command("ls").stdout
exit_with_verdict(status != 1 or not has_version, f"{status=}, {has_version=}: {log_path.read_text()}")

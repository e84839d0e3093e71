"""Where locks exclude only one host, two nodes run in one data directory that has no space for an empty file.

Trigger: the disk is full, the node restarts on a second mount, and another node starts on a third.
Expected: one of the two exits with 1.
Failure: both serve, with one identity.
CONTROL=1 leaves space. ERROR=EPERM reports the full disk as sshfs does.
"""

import subprocess
import time

from harness.downloads import start_cluster
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.shared_filesystem import mount_view

cluster = start_cluster(holder_count=0)
for mount_name in ("holder", "second", "third"):
    mount_view(cluster.directory / "shared", cluster.directory / mount_name)
cluster.add_holder("holder", "--listen", "127.0.0.1:7500")
cluster.kill_server("holder")
if not IS_CONTROL:
    (cluster.directory / "shared/no-inodes").write_text(get_parameter("ERROR", "ENOSPC"))


def start_node(name, address):
    command = [str(argument) for argument in cluster.commands["holder"]]
    command[command.index(str(cluster.directory / "holder"))] = str(cluster.directory / name)
    command[command.index("127.0.0.1:7500")] = address
    log_path = cluster.directory / f"{name}.log"
    with open(log_path, "wb") as log:
        process = subprocess.Popen(command, stderr=log)
    wait_until(lambda: process.poll() is not None or "serving" in log_path.read_text(), f"start of the {name} node")
    return process, log_path


second, second_log = start_node("second", "127.0.0.2:7500")
assert second.poll() is None, second_log.read_text()
third, third_log = start_node("third", "127.0.0.3:7500")
deadline = time.monotonic() + 30
while second.poll() is None and third.poll() is None and time.monotonic() < deadline:
    time.sleep(0.1)
second.kill()
third.kill()
is_excluded = "taken the directory over" in second_log.read_text() or "in use by another" in third_log.read_text()
assert is_excluded or "serving" in third_log.read_text(), third_log.read_text()
exit_with_verdict(not is_excluded, "both nodes have used the directory")

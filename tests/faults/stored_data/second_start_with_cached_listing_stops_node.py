"""Where a mount caches listings, a second node takes the data directory of a healthy one.

Trigger: a second node starts on another mount, and the first mount caches listings for 20 s, as sshfs does.
Expected: the second node exits with 1, and the first one keeps running.
Failure: the first one exits with 1.
CONTROL=1 caches no listing.
"""

from harness.downloads import start_cluster
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster = start_cluster(holder_count=0)
root, first_path, second_path = (cluster.directory / name for name in ("shared", "first", "second"))
for mount_point in (first_path, second_path):
    mount_view(root, mount_point)
cluster.add_holder("first")
if not IS_CONTROL:
    (root / "cache-listings").touch()
command = cluster.commands["second"] = list(cluster.commands["first"])
command[command.index(str(first_path))] = str(second_path)
cluster.start_server("second")


def get_statuses():
    return [cluster.processes[name].poll() for name in ("first", "second")]


wait_until(lambda: any(get_statuses()), "exit of a node")
exit_with_verdict(get_statuses() != [None, 1], f"exit statuses of the first and the second node: {get_statuses()}")

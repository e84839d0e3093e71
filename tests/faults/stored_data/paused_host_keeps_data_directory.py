"""Where locks exclude only one host, a paused server continues in a data directory that another host has taken over.

Trigger: a scheduler and a node are paused, started again on other mounts of their data directories, and resumed.
Expected: the new processes start without any manual step and serve the version, and the resumed ones exit with 1.
Failure: the resumed ones keep running.
CONTROL=1 kills them instead.
"""

import signal
import time

from harness.downloads import publish_files, start_cluster
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": b"content"})


def take_over(name, start_message, *options):
    """Start the server `name` on a second mount, and return the exit status of its first process, if any."""
    first, successor = cluster.processes[name], f"{name}-successor"
    first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    mount_view(cluster.directory / name, cluster.directory / successor)
    command = cluster.commands[successor] = [*cluster.commands[name], *options]
    command[command.index(str(cluster.directory / name))] = str(cluster.directory / successor)
    cluster.start_server(successor)
    wait_until(lambda: start_message in (cluster.directory / f"{successor}.log").read_text(), f"start of {successor}")
    first.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + 15
    while first.poll() is None and time.monotonic() < deadline:
        time.sleep(0.05)
    return first.poll()


statuses = [take_over("holder-0", "serving"), take_over("scheduler-0", "starting", "--listen", "127.0.0.1:7399")]
if None not in statuses:
    # The successor has another address, so the scheduler moves back.
    cluster.kill_server("scheduler-0-successor")
    cluster.start_server("scheduler-0")
    wait_until(cluster.get_leader, "leader")
content = cluster.run_command("get", "ocean@v1", "-o", "-", check=False).stdout
expected_statuses = [-signal.SIGKILL if IS_CONTROL else 1] * 2
exit_with_verdict(statuses != expected_statuses or content != "content", f"{statuses=}, {content=}")

"""A publisher that dies while it waits for a majority replaces an acknowledged publication.

Trigger: that of failed_publication_is_sealed.py, but the waiting publisher gets SIGHUP, as from a closed terminal.
The control sends SIGTERM.
Expected (and 4d85b10): the seal fails and names the publication, or has the acknowledged content.
Actual, since cc37f63: status 0 with the content of the unacknowledged publication, and no message.
"""

import signal
import time

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder")
for name in ("acknowledged", "failed"):
    (cluster.directory / name).write_text(name)
cluster.publish_path("ocean@v1", cluster.directory / "acknowledged", "holder", "--as=a")
followers = [name for name in cluster.schedulers if name != cluster.get_leader()]


def signal_servers(names, signal_number):
    for name in names:
        cluster.processes[name].send_signal(signal_number)


signal_servers(["holder"], signal.SIGSTOP)
publisher = cluster.start_command(
    "publish", "ocean@v1", cluster.directory / "failed", "--as=a", "--node", cluster.directory / "holder"
)
time.sleep(1)
signal_servers(followers, signal.SIGSTOP)
time.sleep(0.1)
signal_servers(["holder"], signal.SIGCONT)
time.sleep(3)
publisher.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
assert publisher.wait() != 0, "the second publication has succeeded without a majority"
signal_servers(followers, signal.SIGCONT)
time.sleep(3)
run_logged(cluster, "seal", "ocean@v1")
content = cluster.run_command("get", "ocean@v1", "-o", "-", check=False).stdout
exit_with_verdict(content == "failed", f"the publication with status {publisher.returncode} was sealed")

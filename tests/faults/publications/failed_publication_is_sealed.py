"""A publication that has exited with status 4 replaces an acknowledged one, and is sealed.

Trigger: both followers pause for over 20 s just before the leader records a second publication of a file.
Expected: "A publication that has failed is not sealed": the version has the acknowledged content.
Failure: it has the content of the failed publication.
CONTROL=1 pauses the followers 5 s before the second publication starts, which then fails likewise.
"""

import signal
import sys
import time

from harness.publishing import Cluster, enter_environment
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
cluster.publish_path("ocean@v1", cluster.write_file("first/a", b"acknowledged"), "holder")
followers = [name for name in cluster.schedulers if name != cluster.get_leader()]


def signal_servers(names, signal_number):
    for name in names:
        cluster.processes[name].send_signal(signal_number)


if IS_CONTROL:
    signal_servers(followers, signal.SIGSTOP)
    time.sleep(5)
signal_servers(["holder"], signal.SIGSTOP)
path = cluster.write_file("second/a", b"failed")
publisher = cluster.start_command("publish", "ocean@v1", path, "--node", cluster.directory / "holder")
time.sleep(0.7)
signal_servers(followers, signal.SIGSTOP)
time.sleep(0.1)
signal_servers(["holder"], signal.SIGCONT)
print(publisher.communicate(timeout=90)[0].strip(), "status", publisher.returncode)
assert publisher.returncode, "the second publication has succeeded without a majority"
signal_servers(followers, signal.SIGCONT)
time.sleep(3)
cluster.run_command("seal", "ocean@v1")
content = cluster.run_command("get", "ocean@v1", "-o", "-").stdout
print("sealed content:", content)
sys.exit(0 if content == "acknowledged" else 1)

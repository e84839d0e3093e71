"""A replica whose file is inaccessible during a restore of the schedulers is not recorded when it returns.

Trigger: a replica is published after a backup, and the original holder is drained and stopped. The replica's directory is
absent, like an unmounted file system, while the schedulers are restored. It then returns. In the control, it stays.
Expected: the file is served within seconds of its return.
Failure: status 3, until the node's restart or the next election.
"""

import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("original", "replica")
data, directory = generate_bytes(MIB), cluster.directory / "mount"
cluster.publish_file("ocean@v1", data, "original")
cluster.back_up_schedulers("sealed")
directory.mkdir()
(directory / "a").write_bytes(data)
cluster.publish_path("ocean@v1", directory, "replica")
cluster.run_command("drain", "original")
cluster.stop_node("original")
if not IS_CONTROL:
    directory.rename(directory.with_suffix(".absent"))
    wait_until(lambda: cluster.get_availability("ocean@v1")["unavailable_bytes"], "report of the missing file")
cluster.restore_schedulers("sealed")
wait_until(lambda: cluster.is_node_alive("replica"), "attachment of the node")
time.sleep(2)
if not IS_CONTROL:
    directory.with_suffix(".absent").rename(directory)
time.sleep(10)
status = cluster.download_file("ocean@v1", data, 90)
print("holdings of the running node:", cluster.list_holdings("replica"))
exit_with_verdict(status != 0, f"cep get has exited with {status}, although a running node has every byte")

"""After a restore of the schedulers, running nodes never learn the address of a moved replica.

Trigger: the schedulers are restored from a backup that is ELECTION_COUNT elections old, while the node
keeps running. A replica is then moved with `cep replace-scheduler`, as documented, and later leads.
CONTROL=1 restarts the schedulers without the restore.
Expected: "Running processes need no restart". The node attaches to the moved leader.
Failure: the node stays dead in `cep status`, and a publication on it fails.
"""

import signal
import time

from harness.recorder import BRIDGE_ADDRESS, enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(), generate_bytes(100_000)
cluster.add_holder("holder")
source_path = cluster.publish_file("ocean@v1", data, "holder")
cluster.create_backups("backup")
for _ in range(get_parameter("ELECTION_COUNT", 6)):
    cluster.force_election()
cluster.wait_for_nodes("holder")
if IS_CONTROL:
    cluster.kill_schedulers()
    cluster.start_schedulers()
else:
    cluster.restore_backups("backup")
cluster.wait_for_nodes("holder")
leader = cluster.get_leader()
moved_name, other_name = (name for name in cluster.schedulers if name != leader)
cluster.kill_server(moved_name)
new_address = f"{BRIDGE_ADDRESS}:7500"
result = cluster.run_operator_command("replace-scheduler", f"{moved_name}={new_address}")
assert result.returncode == 0, result.stderr
cluster.change_address(moved_name, new_address)
cluster.empty_directory(moved_name)
cluster.start_server(moved_name)
cluster.wait_until_ready()
time.sleep(3)
# The other follower misses some entries, so that the moved replica wins the next election.
cluster.send_signals([other_name], signal.SIGSTOP)
for _ in range(3):
    assert cluster.download_file("ocean@v1", data) == (0, True), "a download fails before the election"
cluster.kill_server(leader)
cluster.send_signals([other_name], signal.SIGCONT)
wait_until(lambda: cluster.get_leader() == moved_name, f"election of {moved_name}", 20)
cluster.start_server(leader)
cluster.wait_until_ready()
time.sleep(15)
download_status, _ = cluster.download_file("ocean@v1", data, "--timeout=60s")
print(f"get takes {cluster.runs[-1].get_duration():.1f} s: {cluster.runs[-1].get_summary()}")
result = cluster.run_command("publish", "ocean@v2", source_path, "--node", cluster.directory / "holder", check=False)
is_alive = cluster.get_status()["nodes"][0]["is_alive"]
message = f"is_alive {is_alive}, get status {download_status}, publish status {result.returncode} {result.stderr.strip()!r}"
exit_with_verdict(not is_alive or download_status != 0 or result.returncode != 0, message)

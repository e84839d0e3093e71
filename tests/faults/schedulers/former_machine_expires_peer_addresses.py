"""A former machine's start makes an empty replica forget its peers' addresses during a network fault.

Trigger: both peers have moved, and the replica starts empty with their former addresses in its configuration. Its own
connections fail for 18 s. Meanwhile one former machine starts. CONTROL=1 leaves that start out.
Expected: the replica catches up after the fault.
"""

import shutil
import time

from harness.packets import set_input_rules
from harness.recorder import enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(has_hosts=True)
name, *peers = cluster.schedulers
command = cluster.commands[name]
command[command.index("--config") + 1] = str(shutil.copy(cluster.scheduler_config, cluster.directory / "former.toml"))
changes = {name: peers[0], str(cluster.directory / name): str(cluster.directory / "former")}
cluster.commands["former"] = [
    *cluster.hosts[peers[0]].prefix,
    *(changes.get(x, x) for x in command[len(cluster.hosts[name].prefix) : command.index("--http")]),
]
for peer in peers:
    address = cluster.addresses[peer].replace(":740", ":741")
    cluster.kill_server(peer)
    cluster.empty_directory(peer)
    assert not cluster.run_operator_command("replace-scheduler", f"{peer}={address}").returncode, "the move has failed"
    cluster.change_address(peer, address)
    cluster.start_server(peer)
    cluster.wait_until_ready()
cluster.kill_server(name)
cluster.empty_directory(name)
assert cluster.list_versions() is not None, "the peers have no leader"
set_input_rules(cluster.hosts[name], "tcp sport 7410-7412 drop")
cluster.start_server(name)
time.sleep(11)
if not IS_CONTROL:
    cluster.start_server("former")
time.sleep(7)
set_input_rules(cluster.hosts[name])
deadline = time.monotonic() + 60
while not cluster.is_ready(name) and time.monotonic() < deadline:
    time.sleep(0.2)
if not IS_CONTROL:
    print("former machine:", cluster.processes["former"].poll(), cluster.read_log("former", 1))
exit_with_verdict(not cluster.is_ready(name), f"{time.monotonic() - deadline + 60:.0f} s: {cluster.get_replica_states()}")

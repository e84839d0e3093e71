"""An empty replica forgets its peers' addresses during a network fault, and never learns them again.

Trigger: both peers have moved, and the replica starts empty with their former addresses in its configuration. The peers
connect and report their moves, but its own connections fail for 13 s. CONTROL=1 lets them fail for 3 s.
Expected: it catches up after the fault.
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
time.sleep(3 if IS_CONTROL else 13)
set_input_rules(cluster.hosts[name])
deadline = time.monotonic() + 60
while not cluster.is_ready(name) and time.monotonic() < deadline:
    time.sleep(0.2)
exit_with_verdict(not cluster.is_ready(name), f"{time.monotonic() - deadline + 60:.0f} s: {cluster.get_replica_states()}")

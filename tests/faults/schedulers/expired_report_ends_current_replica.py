"""A replica at its current address exits as replaced when a partition interrupts its catch-up.

Trigger: a replica has moved to another address and back. It starts from a backup of the time between the moves, with a
current configuration. A firewall delays its catch-up by dropping inbound connections. Once it has its recovery bound,
it is partitioned for 13 s. CONTROL=1 ends the partition after 2 s.
Expected: it catches up after the partition.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import enter_namespaces, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(has_hosts=True)
leader = cluster.get_leader()
name = next(name for name in cluster.schedulers if name != leader)
host, first_address = cluster.hosts[name], cluster.addresses[name]
for label, address in (("moved", first_address.replace(":740", ":741")), ("returned", first_address)):
    cluster.kill_server(name)
    cluster.empty_directory(name)
    assert not cluster.run_operator_command("replace-scheduler", f"{name}={address}").returncode, "the move has failed"
    cluster.change_address(name, address)
    cluster.start_server(name)
    cluster.wait_until_ready()
    cluster.copy_files(name, label)
cluster.kill_server(name)
cluster.restore_directory(name, "moved")
(cluster.directory / f"{name}.log").unlink()
set_input_rules(host, "tcp dport 7400-7402 drop")
cluster.start_server(name)
wait_until(lambda: "obtained the recovery bound" in cluster.read_log(name, 50), "recovery bound")
set_input_rules(host, "drop")
time.sleep(2 if IS_CONTROL else 13)
set_input_rules(host)
wait_until(lambda: cluster.is_ready(name) or cluster.processes[name].poll() is not None, "catch-up or exit")
status = cluster.processes[name].poll()
exit_with_verdict(status is not None, f"exit status {status}: {cluster.read_log(name, 1)}")

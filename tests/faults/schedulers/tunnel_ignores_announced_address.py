"""A running node that is cut off from the leader tries tunnels only at the followers' former addresses.

Trigger: both followers move while the only holder runs, and all configuration files are updated. The holder is then
partitioned from the leader. CONTROL=1 restarts the holder after the moves.
Expected: running processes learn the addresses, so a publication on that holder and its seal succeed through a follower.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, host, data = SchedulerCluster(has_hosts=True), Host(), generate_bytes(1000)
cluster.add_holder("holder", prefix=host.prefix)
path, leader = cluster.publish_file("ocean@v1", data, "holder"), cluster.get_leader()
for name in sorted(set(cluster.schedulers) - {leader}):
    address = cluster.addresses[name].replace(":740", ":741")
    cluster.kill_server(name)
    cluster.empty_directory(name)
    assert not cluster.run_operator_command("replace-scheduler", f"{name}={address}").returncode, "the move has failed"
    cluster.change_address(name, address)
    cluster.start_server(name)
    cluster.wait_until_ready()
if IS_CONTROL:
    cluster.kill_server("holder")
    cluster.start_server("holder")
time.sleep(5)
set_input_rules(host, f"ip saddr {cluster.hosts[leader].address} drop")
set_input_rules(cluster.hosts[leader], f"ip saddr {host.address} drop")
time.sleep(40)
assert cluster.get_leader() == leader, "the leader has changed"
print("is_alive", cluster.get_status()["nodes"][0]["is_alive"], "get", cluster.download_file("ocean@v1", data, "--timeout=40s"))
for arguments in (("publish", "ocean@v2", path, "--node", cluster.directory / "holder"), ("seal", "ocean@v2")):
    if (result := cluster.run_command(*arguments, check=False)).returncode:
        break
exit_with_verdict(result.returncode != 0, f"{arguments[0]} exits with {result.returncode}: {result.stderr}")

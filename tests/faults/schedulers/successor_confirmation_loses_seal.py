"""A move that only the leader and the successor have stored is confirmed, and one lost disk then loses a seal.

Trigger: a follower is cut off from the leader after it has acknowledged the entry of a move, before it learns of the commit.
The successor starts, and `replace-scheduler` exits with 0. A version is sealed.
The leader then loses its disk, and the former machine starts while the successor is partitioned for 15 s.
The leader's configuration still has the former address; with OUTDATED=0 it has the new one, and no leader is elected.
CONTROL=1 cuts the follower off after it has stored the move.
Expected: the successor of an unconfirmed move gets no entries, and the command succeeds when it is repeated after the partition.
After a confirmed move, the former machine is refused and the version stays sealed.
"""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.packets import set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes, run_shell
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, new_host = SchedulerCluster(has_hosts=True), Host()
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
leader = cluster.get_leader()
moved, follower = (name for name in cluster.schedulers if name != leader)
old_host, follower_host, from_leader = cluster.hosts[moved], cluster.hosts[follower], f"ip saddr {cluster.hosts[leader].address}"


def set_follower_rules(key, rules):
    """Install `rules` on the follower, with a dynamic set `seen` of the expression `key`."""
    table = f"set seen {{ typeof {key}; flags dynamic; }}; chain input {{ type filter hook input priority 0; {rules}; }};"
    run_shell(f"nft 'flush ruleset; table ip faults {{ {table} }}'", follower_host.prefix)


def partition_after_next_entry():
    """Drop the leader's packets after the first that is longer than a heartbeat."""
    set_follower_rules("meta length", f"{from_leader} add @seen {{ meta length }}")
    time.sleep(1)
    listing = json.loads(subprocess.check_output([*follower_host.prefix, "nft", "-j", "list set ip faults seen"]))
    lengths = listing["nftables"][1]["set"]["elem"]
    print("packet lengths", lengths)
    set_follower_rules("ip saddr", f"ip saddr @seen drop; {from_leader} meta length > {max(lengths) + 25} add @seen {{ ip saddr }}")


cluster.kill_server(moved)
(cluster.directory / moved).rename(cluster.directory / "former")
config = shutil.copy(cluster.scheduler_config, cluster.directory / "former.toml")
changes = {str(cluster.scheduler_config): str(config), str(cluster.directory / moved): str(cluster.directory / "former")}
cluster.commands["former"] = [changes.get(x, x) for x in cluster.commands[moved]]
address = cluster.addresses[moved].replace(old_host.address, new_host.address)
arguments = cluster.commands[moved][len(old_host.prefix) :]
cluster.commands[moved] = [*new_host.prefix, *(x.replace(old_host.address, new_host.address) for x in arguments)]
cluster.http_addresses[moved] = cluster.http_addresses[moved].replace(old_host.address, new_host.address)
cluster.change_address(moved, address)
time.sleep(2)
if not IS_CONTROL:
    partition_after_next_entry()
replacement = ThreadPoolExecutor().submit(cluster.run_operator_command, "replace-scheduler", f"{moved}={address}")
time.sleep(1)
set_input_rules(follower_host, f"{from_leader} drop")
cluster.start_server(moved)
if replacement.result().returncode:
    print("the move is not confirmed:", replacement.result().stderr, cluster.run_command("status", check=False).stdout)
    if cluster.is_ready(moved):
        exit_with_verdict(True, "the successor of an unconfirmed move has received the log")
    set_input_rules(follower_host)
    result = cluster.run_operator_command("replace-scheduler", f"{moved}={address}")
    if result.returncode:
        exit_with_verdict(True, f"the repeated command has failed: {result.stderr}")
cluster.wait_until_ready([moved])
cluster.publish_file("ocean@v1", generate_bytes(2000), "holder")
print("before the loss", cluster.list_versions(), cluster.get_replica_states())

set_input_rules(new_host, "drop")
cluster.kill_server(leader)
cluster.empty_directory(leader)
# A host that has crashed retransmits nothing on its former connections.
sockets = subprocess.check_output([*follower_host.prefix, "ss", "-Htn", "dst", cluster.hosts[leader].address], text=True)
ports = [[column.split(":")[-1] for column in line.split()[3:5]] for line in sockets.splitlines()]
set_input_rules(follower_host, *(f"{from_leader} tcp dport {local} tcp sport {remote} drop" for local, remote in ports))
if get_parameter("OUTDATED", 1):
    cluster.commands[leader] = [changes.get(x, x) for x in cluster.commands[leader]]
cluster.start_server(leader)
cluster.start_server("former")
time.sleep(15)
print("during the partition", cluster.get_replica_states())
set_input_rules(new_host)
time.sleep(10)
for name in (*cluster.schedulers, "former"):
    print(name, "exit status", cluster.processes[name].poll(), cluster.read_log(name, 6))
    if name != "former" and cluster.processes[name].poll() is not None:
        cluster.start_server(name)
versions = cluster.list_versions()
print(cluster.run_command("status", check=False).stdout[:900])
exit_with_verdict((versions or {}).get("ocean@v1") != "sealed", f"versions {versions}")

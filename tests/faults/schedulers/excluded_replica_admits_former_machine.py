"""A machine that a rebuild has replaced joins the new epoch, because an excluded replica still has its address.

Trigger: a site with two of three replicas is cut off. The operator rebuilds one of them on a new machine, and runs
`cep recover --without` the other. The site returns, and a supervisor restarts its replicas. A second
`cep recover` includes the excluded replica, which still has its former configuration. Then the site is cut off again.
Expected: the replaced machine stays in its epoch, so the site acknowledges nothing for a node that has seen the new one.
Failure: both sites have a leader in the new epoch, and the acknowledged seal of one of them is lost.
"""

import time

from harness.epochs import RecoveredCluster
from harness.packets import partition_hosts, set_input_rules
from harness.recorder import BRIDGE_ADDRESS, enter_namespaces, generate_bytes
from harness.script import exit_with_verdict

enter_namespaces()
cluster, data = RecoveredCluster(has_hosts=True), generate_bytes(1000)
cluster.add_holder("holder")
survivor, replaced, excluded = cluster.schedulers
former_hosts = cluster.add_new_machines([replaced])
former_config = cluster.directory / "former" / cluster.config.name
cluster.commands[excluded] = [x.replace(str(cluster.config.parent), str(former_config.parent)) for x in cluster.commands[excluded]]
site_hosts = {**former_hosts, excluded: cluster.hosts[excluded]}
sites = list(site_hosts.values()), [cluster.hosts[survivor], cluster.hosts[replaced]]


def supervise_site(duration_s: float) -> None:
    """End the partition, and start the site's replicas whenever they exit."""
    for host in (*sites[0], *sites[1]):
        set_input_rules(host)
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for name in site_hosts:
            if cluster.processes[name].poll() is not None:
                print(name, "has exited; starting it again")
                cluster.start_server(name)
        time.sleep(0.5)


partition_hosts(*sites)
cluster.kill_server(survivor)
for name in (survivor, replaced):
    cluster.start_server(name)
cluster.recover("--without", excluded)
cluster.wait_until_ready([survivor, replaced])
cluster.wait_for_nodes("holder")
cluster.publish_file("new@v1", data, "holder")
supervise_site(10)
cluster.wait_until_ready([excluded])
cluster.recover()
supervise_site(10)
print(cluster.run_with_config(former_config, "status").stdout)
has_joined = "entering the epoch" in cluster.read_log(f"former-{replaced}", 1000)

# The node is in the site.
partition_hosts(*sites)
for host in sites[1]:
    set_input_rules(host, *(f"ip saddr {address} drop" for address in (BRIDGE_ADDRESS, *(x.address for x in sites[0]))))
source = cluster.directory / "new@v1.source"
result = cluster.run_with_config(former_config, "publish", "site@v1", source, "--node", cluster.directory / "holder")
is_sealed = not result.returncode and not cluster.run_with_config(former_config, "seal", "site@v1").returncode
partition_hosts(*sites)
versions = sorted(cluster.list_versions() or ())
is_violated = has_joined or is_sealed or versions != ["new@v1"]
exit_with_verdict(is_violated, f"joined {has_joined}, the site has sealed site@v1 {is_sealed}, the other has {versions}")

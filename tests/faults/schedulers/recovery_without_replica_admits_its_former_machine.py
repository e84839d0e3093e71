"""A machine that a rebuild has replaced must not join an epoch that excludes its name.

Trigger: a site with two of three replicas is cut off. The operator rebuilds one of them on a new machine, and runs `cep recover
--without` the other. The site returns, and a supervisor restarts its replicas; the excluded one still has its former configuration,
and joins. Later the new machine is down during a `cep recover --without` its name, and returns. Then the site is cut off again.
With TRIGGER=emptied, the former machine restarts with an empty directory instead.
Expected: no acknowledged seal is lost.
CONTROL=1 keeps the new machine running, and the last `cep recover` excludes nobody.
"""

import shutil
import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.packets import partition_hosts, set_input_rules
from harness.recorder import BRIDGE_ADDRESS, Host, generate_bytes
from harness.script import IS_CONTROL, get_parameter, run_reproduction

TRIGGER = get_parameter("TRIGGER", "excluded")


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("holder", has_hosts=True), generate_bytes(1000)
    survivor, replaced, excluded = cluster.schedulers
    former = f"former-{replaced}"
    former_hosts = cluster.add_new_machines([replaced])
    former_config = cluster.directory / "former" / cluster.config.name
    current_command = cluster.commands[excluded]
    cluster.commands[excluded] = [x.replace(str(cluster.config.parent), str(former_config.parent)) for x in current_command]
    site_hosts = {**former_hosts, excluded: cluster.hosts[excluded]}
    sites = list(site_hosts.values()), [cluster.hosts[survivor], cluster.hosts[replaced]]

    def supervise_replicas(duration_s, *other_names):
        """End the partition, and start the site's replicas and `other_names` whenever they exit."""
        for host in (*sites[0], *sites[1]):
            set_input_rules(host)
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            for name in (*site_hosts, *other_names):
                if cluster.processes[name].poll() is not None:
                    cluster.start_server(name)
            time.sleep(0.5)

    def seal_version(config, version, node_name):
        path = cluster.write_input(f"{version}.source", data)
        if cluster.run_as(config, "publish", version, path, "--node", cluster.directory / node_name).returncode:
            return False
        return not cluster.run_as(config, "seal", version).returncode

    partition_hosts(*sites)
    cluster.kill_server(survivor)
    for name in (survivor, replaced):
        cluster.start_server(name)
    cluster.recover("--without", excluded)
    cluster.wait_until_ready([survivor, replaced])
    cluster.wait_for_nodes("holder")
    supervise_replicas(8)
    cluster.wait_until_ready([excluded])
    if IS_CONTROL:
        cluster.recover()
    elif TRIGGER == "emptied":
        cluster.kill_server(former)
        shutil.rmtree(cluster.directory / replaced)
    else:
        cluster.kill_server(replaced)
        cluster.recover("--without", replaced)
    supervise_replicas(8)
    supervise_replicas(8, replaced)
    cluster.wait_until_ready()

    # One node is in each site.
    remote_host = Host()
    cluster.add_holder("remote", prefix=remote_host.prefix)
    site_addresses = [BRIDGE_ADDRESS, *(host.address for host in sites[0])]
    partition_hosts(sites[0], [*sites[1], remote_host])
    for host in sites[1]:
        set_input_rules(host, *(f"ip saddr {address} drop" for address in site_addresses))
    sealed_versions = ["site@v1"] if seal_version(former_config, "site@v1", "holder") else []
    for index in range(2):
        version = f"remote@v{index}"
        arguments = ("publish", version, cluster.write_input(f"{version}.source", data), "--node", cluster.directory / "remote")
        results = [cluster.run_with_config(cluster.config, *x, prefix=remote_host.prefix) for x in (arguments, ("seal", version))]
        assert not any(result.returncode for result in results), f"the majority cannot seal: {results}"
        sealed_versions.append(version)

    # The operator finally stops the former machine, and corrects the configuration.
    cluster.kill_server(former)
    del site_hosts[former]
    cluster.commands[excluded] = current_command
    cluster.kill_server(excluded)
    set_input_rules(remote_host)
    supervise_replicas(10, survivor, replaced)
    versions = cluster.list_versions()
    assert versions is not None, "no leader after the partition"
    lost_versions = [version for version in sealed_versions if versions.get(version) != "sealed"]
    if lost_versions:
        yield f"the acknowledged seals of {lost_versions} are lost; the catalog has {sorted(versions)}"


run_reproduction(find_violations)

"""A machine that a rebuild has replaced must not join the epoch through a move that the restore has undone.

Trigger: after a backup, `cep replace-scheduler` moves scheduler-1 to a new machine. The site with that machine and scheduler-2 is
cut off. The operator restores scheduler-0 and scheduler-1 from the backup, at the addresses of that time, and runs `cep recover
--without scheduler-2`. The site returns, the former machine with an empty disk, and a supervisor restarts its replicas with the
configurations that they had. If scheduler-2 keeps waiting as diverged, its directory is emptied, as its status advises.
Expected: the former machine stays outside the epoch. Otherwise the next partition gives two leaders.
CONTROL=1 rebuilds scheduler-1 at an address that it has never had.
"""

import shutil
import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.packets import partition_hosts, set_input_rules
from harness.recorder import Host, wait_until
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder", has_hosts=True)
    survivor, replaced, excluded = cluster.schedulers
    former = f"former-{replaced}"

    def assign_host(host: Host) -> None:
        previous = cluster.hosts[replaced]
        arguments = cluster.commands[replaced][len(host.prefix) :]
        cluster.hosts[replaced] = host
        cluster.commands[replaced] = [*host.prefix, *(x.replace(previous.address, host.address) for x in arguments)]
        cluster.http_addresses[replaced] = cluster.http_addresses[replaced].replace(previous.address, host.address)
        cluster.change_address(replaced, f"{host.address}:7401")

    cluster.create_backups("backup")
    first_host, former_host = cluster.hosts[replaced], Host()
    cluster.kill_server(replaced)
    cluster.empty_directory(replaced)
    move = ("replace-scheduler", f"{replaced}={former_host.address}:7401")
    wait_until(lambda: not cluster.run_operator_command(*move).returncode, "move")
    assign_host(former_host)
    cluster.start_server(replaced)
    cluster.wait_until_ready()

    former_config = shutil.copytree(cluster.config.parent, cluster.directory / "former") / cluster.config.name
    changes = {str(cluster.scheduler_config): str(former_config.with_name("scheduler.toml"))}
    cluster.commands[excluded] = [changes.get(x, x) for x in cluster.commands[excluded]]
    changes[str(cluster.directory / replaced)] = str(cluster.directory / former)
    cluster.commands[former] = [changes.get(x, x) for x in cluster.commands[replaced]]
    cluster.kill_server(replaced)
    cluster.processes[former] = cluster.processes[replaced]
    assign_host(Host() if IS_CONTROL else first_host)
    site_hosts = {former: former_host, excluded: cluster.hosts[excluded]}
    sites = list(site_hosts.values()), [cluster.hosts[survivor], cluster.hosts[replaced]]

    def supervise_replicas(duration_s: float) -> None:
        """End the partition, and start the site's replicas whenever they exit."""
        for host in (*sites[0], *sites[1]):
            set_input_rules(host)
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            for name in site_hosts:
                if cluster.processes[name].poll() is not None:
                    cluster.start_server(name)
            time.sleep(0.5)

    partition_hosts(*sites)
    cluster.kill_server(survivor)
    for name in (survivor, replaced):
        cluster.restore_directory(name, "backup")
        cluster.start_server(name)
    cluster.recover("--without", excluded)
    cluster.wait_until_ready([survivor, replaced])
    cluster.wait_for_nodes("holder")
    supervise_replicas(8)
    if not cluster.is_ready(excluded):
        # Its status says that its log has diverged, and advises this.
        cluster.kill_server(excluded)
        cluster.empty_directory(excluded)
        supervise_replicas(8)
    print(cluster.run_as(former_config, "status", is_logged=False).stdout)
    if "entering the epoch" in cluster.read_log(former, 1000):
        yield "the former machine has joined the epoch"


run_reproduction(find_violations)

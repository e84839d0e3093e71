"""A `SchedulerCluster` with a replaced replica and two sites. Needs root."""

import shutil

from harness.packets import set_input_rules
from harness.recorder import Host, wait_until
from harness.schedulers import SchedulerCluster


class ReplacedCluster(SchedulerCluster):
    """scheduler-1 has moved to a new host by all three steps of docs/recovery.md.

    The server `retired` is its stopped former machine, with the former configuration and an empty disk.
    """

    SITES = (("scheduler-0", "retired"), ("scheduler-1", "scheduler-2"))

    def __init__(self):
        super().__init__(has_hosts=True)
        name = "scheduler-1"
        self.kill_server(name)
        self.empty_directory(name)
        former_config = shutil.copy(self.scheduler_config, self.directory / "retired.toml")
        changes = {str(self.scheduler_config): str(former_config), str(self.directory / name): str(self.directory / "retired")}
        self.commands["retired"] = [changes.get(x, x) for x in self.commands[name]]
        former_host, host = self.hosts[name], Host()
        self.hosts.update({"retired": former_host, name: host})
        address = f"{host.address}:7401"
        wait_until(lambda: not self.run_operator_command("replace-scheduler", f"{name}={address}").returncode, "move")
        self.change_address(name, address)
        arguments = self.commands[name][len(host.prefix) :]
        self.commands[name] = [*host.prefix, *(x.replace(former_host.address, host.address) for x in arguments)]
        self.http_addresses[name] = self.http_addresses[name].replace(former_host.address, host.address)
        self.start_server(name)
        self.wait_until_ready()

    def partition_sites(self, *exceptions):
        """Drop the packets between the two sites, except those that the rules `exceptions` accept."""
        for site, other_site in (self.SITES, self.SITES[::-1]):
            for name in site:
                rules = [f"ip saddr {self.hosts[other].address} drop" for other in other_site]
                set_input_rules(self.hosts[name], *exceptions, *rules)

    def end_partition(self):
        for host in self.hosts.values():
            set_input_rules(host)

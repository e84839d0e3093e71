"""A `SchedulerCluster` with the procedures that start a cluster epoch. Needs root."""

import shutil
import subprocess
from collections.abc import Sequence

from harness import recorder
from harness.recorder import Host, wait_until
from harness.schedulers import SchedulerCluster


class RecoveredCluster(SchedulerCluster):
    def recover(self, *options: str) -> None:
        arguments = ("recover", *options, "--accept-data-loss")
        wait_until(lambda: not self.run_operator_command(*arguments).returncode, "new epoch")

    def restore_cluster(self, label: str, *node_names: str) -> None:
        """Follow docs/recovery.md to restore all schedulers from the backup `label`."""
        self.restore_backups(label)
        self.recover()
        self.wait_until_ready()
        self.wait_for_nodes(*node_names)

    def run_with_config(self, config: object, *arguments: object, prefix: Sequence[str] = ()) -> subprocess.CompletedProcess[str]:
        command = [str(x) for x in (*prefix, recorder.BINARY, "--config", config, *arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def add_new_machines(self, names: list[str]) -> dict[str, Host]:
        """Give the replicas `names` empty machines at new addresses, by configuration alone.

        The former machines keep running as `former-NAME`, with the configurations in `former/`. Returns their hosts.
        """
        former_directory = shutil.copytree(self.config.parent, self.directory / "former")
        former_hosts = {}
        for name in names:
            former, former_host, host = f"former-{name}", self.hosts[name], Host()
            command = self.commands[name]
            self.processes[former] = self.processes.pop(name)
            self.commands[former] = [x.replace(str(self.config.parent), str(former_directory)) for x in command]
            former_hosts[former], self.hosts[name] = former_host, host
            arguments = (x.replace(former_host.address, host.address) for x in command[len(host.prefix) :])
            data_directory = str(self.directory / name)
            self.commands[name] = [*host.prefix, *(f"{x}.new" if x == data_directory else x for x in arguments)]
            self.http_addresses[name] = self.http_addresses[name].replace(former_host.address, host.address)
            self.change_address(name, self.addresses[name].replace(former_host.address, host.address))
        return former_hosts

"""Upgrades a `StorageCluster` from an old release, and logs commands. Needs root."""

import os
from pathlib import Path

from harness import recorder
from harness.storage import start_cluster

NEW_BINARY = recorder.BINARY
OLD_BINARY = Path(os.environ.get("CEP_OLD_BINARY", ""))


def run_logged(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    text = f"cep {' '.join(map(str, arguments))}: status {result.returncode} {(result.stdout + result.stderr).strip()[-400:]}"
    print(text.replace(f"{cluster.directory}/", ""))
    return result


def start_old_cluster(*node_names):
    recorder.BINARY = OLD_BINARY
    return start_cluster(*node_names)


def upgrade_cluster(cluster, binary=NEW_BINARY):
    """Restart all running servers with `binary`."""
    running = [name for name, process in cluster.processes.items() if process.poll() is None]
    for name in running:
        cluster.kill_server(name)
    for command in cluster.commands.values():
        command[command.index(str(recorder.BINARY))] = str(binary)
    recorder.BINARY = binary
    cluster.start_schedulers()
    for name in running:
        if name not in cluster.schedulers:
            cluster.start_node(name)

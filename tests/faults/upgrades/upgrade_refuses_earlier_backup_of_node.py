"""A node with an old data directory catches up (docs/publishing.md), and running nodes outlast a restore of the schedulers.

Trigger: after the upgrade, a node is restored from a backup that predates it. Then the schedulers are restored to before that.
Expected: the node serves its version each time, without an operator's command. CONTROL=1 takes the backup after the upgrade.
"""

import shutil
import time
from collections.abc import Iterator

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.upgrades import start_old_cluster, upgrade_cluster


def find_violations() -> Iterator[str]:
    cluster, content = start_old_cluster("holder"), generate_bytes(100_000)
    directory, backup = cluster.directory / "holder", cluster.directory / "backup"
    cluster.publish_file("ocean@v1", content, "holder")
    cluster.stop_node("holder")
    shutil.copytree(directory, backup, symlinks=True)
    upgrade_cluster(cluster)
    cluster.start_node("holder")
    cluster.stop_node("holder")
    if IS_CONTROL:
        shutil.copytree(directory, backup, symlinks=True, dirs_exist_ok=True)
    cluster.stop_schedulers()
    cluster.back_up_schedulers("backup")
    cluster.start_schedulers()

    def check_node(event: str) -> Iterator[str]:
        while cluster.processes["holder"].poll() is None and not cluster.is_node_alive("holder"):
            time.sleep(0.2)
        if cluster.processes["holder"].poll() is not None:
            yield f"the node has exited after {event}: {(cluster.directory / 'holder.log').read_text()[-250:]}"
        elif status := cluster.download_file("ocean@v1", content):
            yield f"the download after {event} has the status {status}"

    shutil.rmtree(directory)
    backup.rename(directory)
    cluster.start_server("holder")
    yield from check_node("its restore")
    cluster.restore_schedulers("backup")
    yield from check_node("the restore of the schedulers")


run_reproduction(find_violations)

"""A drain lasts until `--cancel`, also with a new ID (docs/guarantees.md).

Trigger: after the upgrade, `a` is drained to `b`. It is restored from a backup that predates the upgrade, and so takes a new ID.
Expected: `a` refuses publications until `--cancel`, also once the former ID is forgotten.
CONTROL=1 takes the backup after the upgrade.
"""

import shutil
from collections.abc import Iterator

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.upgrades import run_logged, start_old_cluster, upgrade_cluster


def find_violations() -> Iterator[str]:
    cluster, content = start_old_cluster("a", "b"), generate_bytes(100_000)
    directory, backup = cluster.directory / "a", cluster.directory / "backup"
    [path] = cluster.publish_file("ocean@v1", content, "a")
    cluster.stop_node("a")
    shutil.copytree(directory, backup, symlinks=True)
    upgrade_cluster(cluster)
    cluster.start_node("a")
    if IS_CONTROL:
        shutil.copytree(directory / "identity.secret", backup / "identity.secret")
    former_id = cluster.get_node_id("a")
    cluster.run_command("drain", "a")
    cluster.stop_node("a")
    shutil.rmtree(directory)
    backup.rename(directory)
    cluster.start_node("a")
    if not IS_CONTROL:
        cluster.run_command("forget-node", former_id)
    result = run_logged(cluster, "publish", "ocean@v2", path, "--node", directory)
    if result.returncode == 0:
        yield "the drained node accepts a publication"
        return
    assert "is draining" in result.stderr
    cluster.run_command("drain", "a", "--cancel")
    cluster.publish_path("ocean@v2", path, "a")


run_reproduction(find_violations)

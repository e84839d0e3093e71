"""A restore of the schedulers must not make repair delete the only copy outside the drained nodes.

Trigger: the target is 2, `a` has published the file, and repair has pinned a copy on `b`. After the backup, `c` joins, `a` is
drained, repair pins a copy on `c`, and `c` is drained too. All schedulers are restored while both drained nodes still run. Those
are stopped 15 s later, before anybody has repeated the drains.
Expected: the version is still readable, since "restoring the catalog or an old disk deletes no copy" (docs/repair.md).
CONTROL=1 takes the backup after the drains.
"""

import time
from collections.abc import Iterator

from harness.epochs import RecoveredCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    enter_namespaces()
    cluster, data = RecoveredCluster(), generate_bytes(4 * MIB)
    for name in ("a", "b"):
        cluster.add_holder(name)

    def has_pinned_copy(name: str) -> bool:
        return any((cluster.directory / name).rglob("*.data"))

    def wait_for_copy(name: str) -> None:
        wait_until(lambda: has_pinned_copy(name), f"copy of repair on {name}")
        time.sleep(2)

    cluster.publish_file(VERSION, data, "a")
    cluster.run_command("dataset", "set", "ocean", "--copies=2")
    wait_for_copy("b")
    if not IS_CONTROL:
        cluster.create_backups("backup")
    cluster.add_holder("c")
    cluster.run_command("drain", "a")
    wait_for_copy("c")
    cluster.run_command("drain", "c")
    if IS_CONTROL:
        cluster.create_backups("backup")
    cluster.restore_cluster("backup", "a", "b", "c")
    time.sleep(15)
    for name in ("a", "c"):
        cluster.kill_server(name)
    status, is_correct = cluster.download_file(VERSION, data, "--timeout=50s")
    if status or not is_correct:
        yield f"after two successful drains and a restore, the download exits with {status}; b has its copy: {has_pinned_copy('b')}"


run_reproduction(find_violations)

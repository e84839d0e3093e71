"""Repair copies the bytes of a draining node (docs/repair.md), also if another node publishes the same file.

Trigger: nodes a and b publish the same file. The drain of a starts while a is down, and so fails.
Node a returns, and the target is set to 1.
Expected: repair stores a copy. CONTROL=1 publishes the file only on a.
"""

from collections.abc import Iterator

from harness.copy_counts import find_missing_copies
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", scheduler_count=1)
    (path := cluster.directory / "file").write_bytes(generate_bytes(MIB))
    for name in "a" if IS_CONTROL else "ab":
        cluster.publish_path("ocean@v1", path, name)
    cluster.run_command("seal", "ocean@v1")
    cluster.stop_node("a")
    assert cluster.run_command("drain", "a", check=False).returncode
    cluster.start_node("a")
    assert cluster.list_nodes("a")[0]["is_draining"]
    yield from find_missing_copies(cluster, "ocean", 1, 1)


run_reproduction(find_violations)

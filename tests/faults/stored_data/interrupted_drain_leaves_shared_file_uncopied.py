"""Repair copies the bytes of a draining node (docs/repair.md), also if another node publishes the same file.

Trigger: nodes a and b publish the same file. The drain of a starts while a is down, and so fails.
Node a returns, and the target is set to 1.
Expected: repair stores a copy. CONTROL=1 publishes the file only on a.
"""

from collections.abc import Iterator

from harness.copy_counts import drain_stopped_publisher, find_missing_copies
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = drain_stopped_publisher("a" if IS_CONTROL else "ab")
    cluster.start_node("a")
    assert cluster.list_nodes("a")[0]["is_draining"]
    yield from find_missing_copies(cluster, "ocean", 1, 1)


run_reproduction(find_violations)

"""A file that a draining node has counts on no other node (docs/publishing.md), also once that node is down.

Trigger: nodes a and b publish the same file. Node a is drained and stopped, and the nodes b, c and d get the target 3.
Expected: the status counts only the drain's copy, and repair stores one on each node. CONTROL=1 gives b its own file, which counts.
"""

from collections.abc import Iterator

from harness.copy_counts import find_missing_copies
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", "c", "d", scheduler_count=1)
    for name in "ab":
        path = cluster.directory / (f"file-{name}" if IS_CONTROL else "file")
        if not path.exists():
            path.write_bytes(generate_bytes(MIB))
        cluster.publish_path(VERSION, path, name, "--as=a")
    cluster.run_command("seal", VERSION)
    cluster.run_command("drain", "a")
    cluster.stop_node("a")
    if not IS_CONTROL and (availability := cluster.get_availability(VERSION))["single_copy_bytes"] != MIB:
        yield f"the status has {availability}"
    yield from find_missing_copies(cluster, "ocean", 3, 2 if IS_CONTROL else 3)


run_reproduction(find_violations)

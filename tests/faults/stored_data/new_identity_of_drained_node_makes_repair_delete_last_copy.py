"""Repair must not delete the only copy outside a drained node because that node has taken a new ID.

Trigger: `a` has published the file, and repair has pinned a copy on `b`. `a` is drained, and the target is lowered from 2 to 1. One
byte of its file `identity` is damaged, and it restarts before it is switched off. Nobody cancels the drain or forgets the node.
Expected: the version is still readable, since a drain lasts across restarts.
CONTROL=1 restarts the node with an intact identity.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import flip_byte, start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("a", "b", scheduler_count=1), generate_bytes(4 * MIB)
    cluster.publish_file(VERSION, data, "a")
    cluster.run_command("dataset", "set", "ocean", "--copies=2")
    wait_until(lambda: cluster.get_status()["repair"]["copied_bytes"], "copy of repair")
    assert cluster.run_json("drain", "a")[0] == 0, "the drain has failed"
    cluster.run_command("dataset", "set", "ocean", "--copies=1")
    cluster.stop_node("a")
    if IS_CONTROL:
        cluster.start_node("a")
    else:
        flip_byte(cluster.directory / "a" / "identity", 12)
        cluster.start_with_damaged_identity("a")
    time.sleep(12)
    print("repair:", cluster.get_status()["repair"])
    cluster.kill_server("a")
    if status := cluster.download_file(VERSION, data):
        copy_count = len(cluster.list_node_files("b", "*.data"))
        yield f"after a successful drain, the download exits with {status}; b has {copy_count} pinned copies"


run_reproduction(find_violations)

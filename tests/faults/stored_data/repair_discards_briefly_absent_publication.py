"""A published file that was absent for some seconds must be served again, also if repair has replaced it meanwhile.

Trigger: `a` and `b` have published separate files, and the target is 2. The file of `b` is absent for 10 s, as during a remount,
and returns unchanged. The target is later lowered to 1, and `a` then dies.
Expected: the download completes from the intact published file of `b`. Repair never deletes a published copy.
CONTROL=1 does not move the file.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", scheduler_count=1)
    data = generate_bytes(4 * MIB)
    _, path = cluster.publish_file(VERSION, data, "a", "b")
    cluster.run_command("dataset", "set", "ocean", "--copies=2")
    # Repair is inactive in a leader's first 6 s.
    time.sleep(7)
    if not IS_CONTROL:
        moved_path = path.rename(path.with_suffix(".moved"))
        time.sleep(10)
        assert cluster.get_availability(VERSION)["single_copy_bytes"] or cluster.get_status()["repair"]["copied_bytes"], (
            "the node has not noticed the absence"
        )
        moved_path.rename(path)
    time.sleep(5)
    cluster.run_command("dataset", "set", "ocean", "--copies=1")
    time.sleep(10)
    print("repair:", cluster.get_status()["repair"], "holdings of b:", cluster.list_holdings("b"))
    cluster.stop_node("a")
    assert path.read_bytes() == data
    status = cluster.download_file(VERSION, data)
    if status:
        yield f"the download exits with {status}, although the published file of the running node b is intact"


run_reproduction(find_violations)

"""Nodes that died long ago, one at a time, must not suspend the repair of a later single failure.

Trigger: of 8 nodes, three die one after another, each more than `--repair-after` after the previous one, while the dataset has a
target. The target is then set to `none` and back to 2. A holder dies, and is the only node to do so within `--repair-after`.
Expected: repair replaces that holder's copy within 40 s.
CONTROL=1 keeps the target.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

REPAIR_DELAY_S = 2
TIMEOUT_S = 40


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", *(f"other-{index}" for index in range(6)), scheduler_count=1)
    cluster.publish_file("ocean@v1", generate_bytes(MIB), "a", "b")
    cluster.run_command("dataset", "set", "ocean", "--copies=2", f"--repair-after={REPAIR_DELAY_S}s")
    time.sleep(7)
    for index in range(3):
        cluster.stop_node(f"other-{index}")
        time.sleep(2 * REPAIR_DELAY_S)
    assert cluster.get_status()["repair"]["suspended_node_count"] == 0, "the three failures have suspended the repair"
    if not IS_CONTROL:
        cluster.run_command("dataset", "set", "ocean", "--copies=none")
        time.sleep(2)
        cluster.run_command("dataset", "set", "ocean", "--copies=2")
    time.sleep(3 * REPAIR_DELAY_S)

    cluster.stop_node("b")
    deadline = time.monotonic() + TIMEOUT_S
    while not (totals := cluster.get_status()["repair"])["copied_bytes"]:
        if time.monotonic() > deadline:
            yield f"no copy {TIMEOUT_S} s after one holder has died; {totals['suspended_node_count']} nodes are suspended"
            return
        time.sleep(0.5)


run_reproduction(find_violations)

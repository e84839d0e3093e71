"""Automatic repair must not take a copy that `cep replicate` has stored away from its node.

Trigger: `cep replicate --copies 3` has stored copies on `b` and `c`, and the dataset's target is 2. One byte of the copy on `c`
changes while `b` is down for longer than `--repair-after`, so repair restores that copy. Then `b` returns.
Expected: `c` still has its pinned copy, as it would if it had never been restored.
CONTROL=1 changes no byte.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import flip_byte, start_cluster

VERSION = "ocean@v1"
FILE_BYTES = 4 * MIB


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", "c", scheduler_count=1)
    cluster.publish_file(VERSION, generate_bytes(FILE_BYTES), "a")
    cluster.run_command("replicate", VERSION, "--copies=3")
    cluster.run_command("dataset", "set", "ocean", "--copies=2", "--repair-after=1s")
    cluster.stop_node("b")
    if IS_CONTROL:
        time.sleep(10)
    else:
        flip_byte(cluster.list_node_files("c", "*.data")[0], 100)
        wait_until(lambda: cluster.get_status()["repair"]["copied_bytes"], "repair of the damaged copy")
    cluster.start_node("b")
    time.sleep(10)
    for name in ("b", "c"):
        pinned_bytes = sum(holding["pinned_bytes"] for holding in cluster.list_holdings(name))
        if pinned_bytes != FILE_BYTES:
            yield f"node {name} has {pinned_bytes} of the {FILE_BYTES} bytes that `cep replicate` has pinned there"


run_reproduction(find_violations)

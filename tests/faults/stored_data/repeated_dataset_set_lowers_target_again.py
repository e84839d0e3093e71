"""One `cep dataset set --copies 1` must not take effect twice, and undo a later `--copies 2` that has succeeded.

Trigger: the reply to a committed `--copies 1` is lost in a short partition of its host. Another manager sees that target, and
sets `--copies 2`. The leader crashes, and the first command repeats its call. Later, the publishing node is lost.
Expected: calls are idempotent, so the target stays 2, and the version survives the loss of one node.
CONTROL=1 leaves out the partition.
"""

import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.lost_replies import get_dataset, start_with_lost_reply
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import run_reproduction

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("a", "b"), generate_bytes(4 * MIB)

    def has_pinned_copy():
        return any((cluster.directory / "b").rglob("*.segments"))

    cluster.publish_file(VERSION, data, "a")
    time.sleep(6)
    command, kill_leader = start_with_lost_reply(cluster, cluster.config, "dataset", "set", "ocean", "--copies=1")
    wait_until(lambda: get_dataset(cluster, "ocean")["copies"] == 1, "target of the first command")
    assert not cluster.run_as(cluster.scheduler_config, "dataset", "set", "ocean", "--copies=2").returncode
    wait_until(has_pinned_copy, "copy of repair")
    time.sleep(0.5)
    kill_leader()
    print(f"the first command exits with {command.wait(60)}")
    time.sleep(12)
    target = get_dataset(cluster, "ocean")["copies"]
    print(f"target {target}, b has a pinned copy: {has_pinned_copy()}")
    cluster.kill_server("a")
    status, is_correct = cluster.download_file(VERSION, data, "--timeout=50s")
    if status or not is_correct:
        yield f"the target is {target} after a successful --copies=2, and with one lost node the download exits with {status}"


run_reproduction(find_violations)

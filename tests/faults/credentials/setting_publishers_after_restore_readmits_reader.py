"""After a restore, `cep dataset set --publishers` or `--owner` gives a removed reader its access back.

Trigger: bob is removed from `--readers` after the backup, all schedulers are restored as docs/recovery.md describes, and
a manager then sets OPTION (`--publishers`, or `--owner`) without `--readers`.
Expected: nodes keep the later list until `--readers` is set, so bob gets no byte. CONTROL=1 sets `--copies` instead.
"""

import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, get_parameter, run_reproduction

OPTION = get_parameter("OPTION", "--publishers")


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    alice, bob = (cluster.issue_credential("reader", name) for name in ("alice", "bob"))
    files = {"a": generate_bytes(100_000, 1), "b": generate_bytes(100, 2)}
    cluster.run_command("dataset", "set", "ocean", "--readers", "alice,bob")
    cluster.publish_tree("ocean@v1", files, "holder")
    assert cluster.download_tree(bob, "ocean@v1") == (0, files), "bob cannot read before the removal"
    cluster.create_backups("backup")
    cluster.run_command("dataset", "set", "ocean", "--readers", "alice")
    time.sleep(2)
    cluster.restore_cluster("backup", "holder")
    assert cluster.download_tree(bob, "ocean@v1", "--timeout=8s")[1] == {}, "the node has not kept the later list"

    change = ("--copies", "1") if IS_CONTROL else (OPTION, "model")
    cluster.run_as(cluster.scheduler_config, "dataset", "set", "ocean", *change)
    time.sleep(2)
    assert cluster.download_tree(alice, "ocean@v1", "--timeout=20s") == (0, files), "alice cannot read ocean@v1"
    if cluster.download_tree(bob, "ocean@v1", "--timeout=8s")[1]:
        yield f"the removed reader bob has downloaded ocean@v1 after `dataset set {' '.join(change)}`"


run_reproduction(find_violations)

"""A version that is published after a restore is served to a credential that the node's later list excludes.

Trigger: `--readers alice` is set after the backup, all schedulers are restored as docs/recovery.md describes, and the
model then publishes its next version on the node that has stored that list.
Expected: the node keeps the later list of the dataset until `--readers` is set again, so bob gets no byte of any version.
CONTROL=1 takes the backup after the restriction.
"""

import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    alice, bob = (cluster.issue_credential("reader", name) for name in ("alice", "bob"))
    files = {"a": generate_bytes(100_000, 1), "b": generate_bytes(100, 2)}
    cluster.publish_tree("ocean@v1", files, "holder")
    if not IS_CONTROL:
        cluster.create_backups("backup")
    cluster.run_command("dataset", "set", "ocean", "--readers", "alice")
    if IS_CONTROL:
        cluster.create_backups("backup")
    time.sleep(2)
    assert (cluster.directory / "holder" / "grants").exists(), "the node has not stored the list of readers"
    cluster.restore_cluster("backup", "holder")
    assert cluster.download_tree(bob, "ocean@v1", "--timeout=8s")[1] == {}, "the node has not kept the later list"

    files = {"a": generate_bytes(100_000, 3), "b": generate_bytes(100, 4)}
    path = cluster.write_tree("v2", files)
    result = cluster.run_as(cluster.config, "publish", "ocean@v2", path, "--node", cluster.directory / "holder")
    if result.returncode or cluster.run_as(cluster.config, "seal", "ocean@v2").returncode:
        assert not IS_CONTROL, "the publication has failed without the trigger"
        return
    assert cluster.download_tree(alice, "ocean@v2", "--timeout=20s") == (0, files), "alice cannot read ocean@v2"
    if cluster.download_tree(bob, "ocean@v2", "--timeout=8s")[1]:
        yield "bob has downloaded ocean@v2 from a node that has stored `--readers alice` for ocean"


run_reproduction(find_violations)

"""A restore loses a list of readers of which no node or running peer has heard.

Trigger: the only holder is stopped, `--readers alice` is set, and all schedulers are restored from an earlier backup.
Expected: bob cannot read. CONTROL=1 keeps the holder running while the list is set.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import wait_until
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    bob = cluster.issue_credential("reader", "bob")
    cluster.publish_tree("ocean@v1", {"a": b"first", "b": b"second"}, "holder")
    cluster.create_backups("backup")
    if not IS_CONTROL:
        cluster.kill_server("holder")
    cluster.run_command("dataset", "set", "ocean", "--readers=alice")
    if IS_CONTROL:
        wait_until((cluster.directory / "holder" / "grants").exists, "stored list")
        cluster.kill_server("holder")
    cluster.restore_cluster("backup")
    cluster.start_server("holder")
    cluster.wait_for_nodes("holder")
    if cluster.download_tree(bob, "ocean@v1", "--timeout=60s")[1]:
        yield "bob has downloaded the dataset"


run_reproduction(find_violations)

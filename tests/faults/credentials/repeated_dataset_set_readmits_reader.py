"""One `cep dataset set` takes effect twice, and undoes a removal of a reader that has succeeded in between.

Trigger: the reply to a committed `--readers alice,bob` is lost in a short partition of its host. Another manager sees bob
in the list, and removes him. The leader crashes. CONTROL=1 leaves out the partition.
Expected: calls are idempotent, so bob stays removed.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.lost_replies import get_dataset, list_actions, start_with_lost_reply
from harness.recorder import wait_until
from harness.script import run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    bob = cluster.issue_credential("reader", "bob")
    cluster.run_command("dataset", "set", "ocean", "--readers=alice")
    cluster.publish_tree("ocean@v1", {"a": b"first", "b": b"second"}, "holder")
    arguments = ("dataset", "set", "ocean", "--readers=alice,bob")
    command, kill_leader = start_with_lost_reply(cluster, cluster.config, *arguments)
    wait_until(lambda: "bob" in get_dataset(cluster, "ocean")["readers"], "addition of bob")
    assert not cluster.run_as(cluster.scheduler_config, "dataset", "set", "ocean", "--readers=alice").returncode
    assert cluster.download_tree(bob, "ocean@v1")[0] == 1, "bob has not been removed"
    kill_leader()
    print(f"the first command exits with {command.wait(60)}")
    if cluster.download_tree(bob, "ocean@v1", "--timeout=30s")[1]:
        yield f"bob reads again; the log has {list_actions(cluster)[-3:]}"


run_reproduction(find_violations)

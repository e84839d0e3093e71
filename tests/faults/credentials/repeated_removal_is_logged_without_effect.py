"""A repeated `cep rm` logs the removal of a version that stays, and takes its creator's right to remove it.

Trigger: the reply to a committed `cep rm ocean@v2` is lost. A publisher that is no manager seals that name again. The leader
crashes, and the repetition rightly removes nothing. CONTROL=1 leaves out the partition.
Expected: the log's last entry about ocean@v2 is its seal, and its publisher can remove it.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.lost_replies import list_actions, start_with_lost_reply
from harness.recorder import wait_until
from harness.script import run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    model = cluster.issue_credential("publisher", "model")
    path = cluster.write_tree("ocean", {"a": b"first", "b": b"second"})
    cluster.publish_path("ocean@v2", path, "holder")
    cluster.run_command("seal", "ocean@v2")
    command, kill_leader = start_with_lost_reply(cluster, cluster.config, "rm", "ocean@v2")
    wait_until(lambda: cluster.list_versions() == {}, "removal")
    assert not cluster.run_as(model, "publish", "ocean@v2", path, "--node", cluster.directory / "holder").returncode
    assert not cluster.run_as(model, "seal", "ocean@v2").returncode
    kill_leader()
    print(f"the removal exits with {command.wait(60)}")
    assert cluster.list_versions() == {"ocean@v2": "sealed"}, "the repetition has removed the version"
    actions = list_actions(cluster)
    if actions[-1] != "seal ocean@v2":
        yield f"ocean@v2 exists, but the log ends with {actions[-2:]}"
    if cluster.run_as(model, "rm", "ocean@v2").returncode:
        yield "the publisher of ocean@v2 cannot remove it"


run_reproduction(find_violations)

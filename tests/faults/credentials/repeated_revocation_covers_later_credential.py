"""One `cep credential revoke` takes effect twice, and also revokes a credential that was issued after its first effect.

Trigger: the reply to the committed revocation is lost in a short partition of its host. The user is refused, and gets a new
credential, which works. The leader crashes. CONTROL=1 leaves out the partition.
Expected: a credential that was issued with knowledge of the revocation stays valid.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.lost_replies import list_actions, start_with_lost_reply
from harness.recorder import wait_until
from harness.script import run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster()
    alice = cluster.issue_credential("reader", "alice")
    arguments = ("credential", "revoke", "alice")
    command, kill_leader = start_with_lost_reply(cluster, cluster.scheduler_config, *arguments)
    wait_until(lambda: "revoke the credentials of alice" in list_actions(cluster), "revocation")
    assert cluster.run_as(alice, "ls").returncode == 1, "the first credential is still valid"
    alice = cluster.issue_credential("reader", "alice")
    assert not cluster.run_as(alice, "ls").returncode, "the new credential is not valid"
    kill_leader()
    print(f"the revocation exits with {command.wait(60)}")
    wait_until(cluster.get_leader, "leader")
    if cluster.run_as(alice, "ls").returncode:
        yield f"the new credential is refused; the log has {list_actions(cluster)}"


run_reproduction(find_violations)

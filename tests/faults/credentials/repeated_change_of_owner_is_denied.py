"""`cep dataset set --owner` reports "permission denied" although this very command has changed the owner.

Trigger: the leader crashes after it has committed the change, and before its reply arrives. CONTROL=1 delivers the reply.
Expected: calls are idempotent, so the command exits with 0, or with 4 for an unknown outcome.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.lost_replies import get_dataset, start_with_lost_reply
from harness.recorder import wait_until
from harness.script import run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster()
    cluster.run_command("dataset", "set", "ocean", "--readers=alice")
    arguments = ("dataset", "set", "ocean", "--owner=successor", "--readers=all")
    command, kill_leader = start_with_lost_reply(cluster, cluster.config, *arguments)
    wait_until(lambda: get_dataset(cluster, "ocean")["owner"] == "successor", "change of the owner")
    kill_leader()
    output = command.communicate(timeout=60)[0].strip()
    if command.returncode not in (0, 4):
        yield f"status {command.returncode} {output!r}, but the settings are {get_dataset(cluster, 'ocean')}"


run_reproduction(find_violations)

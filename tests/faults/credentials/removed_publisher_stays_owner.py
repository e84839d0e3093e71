"""A publisher that an operator has only listed becomes the owner, so its removal from `--publishers` takes no right away.

Trigger: as docs/security.md advises, the rules are set before the first publication, with a scheduler credential.
The listed publisher seals a version, and the operator then sets `--publishers none`.
Expected: the name belongs to the credential that has set it first, so the former publisher can neither read nor change
the readers. CONTROL=1 sets the rules with another publisher credential.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    model = cluster.issue_credential("publisher", "model")
    operator = cluster.config if IS_CONTROL else cluster.scheduler_config
    if cluster.run_as(operator, "dataset", "set", "ocean", "--readers=alice", "--publishers=model").returncode:
        assert not IS_CONTROL, "the rules are refused without the trigger"
        return
    path = cluster.write_tree("source", {"a": b"first", "b": b"second"})
    assert not cluster.run_as(model, "publish", "ocean@v1", path, "--node", cluster.directory / "holder").returncode
    assert not cluster.run_as(model, "seal", "ocean@v1").returncode
    assert not cluster.run_as(operator, "dataset", "set", "ocean", "--publishers=none").returncode

    if cluster.download_tree(model, "ocean@v1")[1]:
        yield "the removed publisher still reads the dataset"
    if not cluster.run_as(model, "dataset", "set", "ocean", "--readers=all").returncode:
        yield "the removed publisher has made the dataset public"


run_reproduction(find_violations)

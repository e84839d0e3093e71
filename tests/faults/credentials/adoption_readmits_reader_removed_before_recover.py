"""A list of readers that is set after a restore must beat every earlier one.

Trigger: the backup is from before an earlier `cep recover`, and `--readers alice,bob` is set after that command. All schedulers
are restored. Between steps 2 and 3 of the rebuild, while they already serve, the dataset's owner sets `--readers alice`.
Expected: bob stays excluded after the operator's `cep recover`.
CONTROL=1 omits the earlier `cep recover`.
"""

import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("holder"), generate_bytes(100_000)
    alice, bob = (cluster.issue_credential("reader", name) for name in ("alice", "bob"))
    cluster.run_command("dataset", "set", "ocean", "--readers=alice,bob")
    cluster.publish_file(VERSION, data, "holder")
    cluster.create_backups("backup")
    if not IS_CONTROL:
        cluster.recover()
        cluster.wait_until_ready()
    cluster.run_command("dataset", "set", "ocean", "--readers=alice,bob,carol")
    cluster.wait_for_nodes("holder")
    time.sleep(2)

    cluster.restore_backups("backup")
    assert not cluster.run_as(cluster.config, "dataset", "set", "ocean", "--readers=alice").returncode
    assert cluster.run_as(bob, "ls", VERSION).returncode == 1, "bob was not removed"
    cluster.recover()
    cluster.wait_until_ready()
    cluster.wait_for_nodes("holder")
    time.sleep(2)

    print(cluster.run_command("log").stdout)
    assert not cluster.download_tree(alice, VERSION)[0], "alice cannot read"
    status, files = cluster.download_tree(bob, VERSION, "--timeout=10s")
    if not status:
        assert list(files.values()) == [data]
        yield "bob has downloaded the dataset after his acknowledged removal"


run_reproduction(find_violations)

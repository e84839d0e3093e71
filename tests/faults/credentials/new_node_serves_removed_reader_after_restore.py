"""After a restore, a new node must not serve a credential that the other nodes' later list of readers excludes.

Trigger: `--readers alice` is set after the backup, and all schedulers are restored as docs/recovery.md describes. A new node
then joins, and `cep replicate` gives it a copy from the node that has stored the later list.
Expected: bob gets neither a byte nor a file name.
CONTROL=1 takes the backup after the restriction.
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
    cluster.publish_path(VERSION, cluster.write_input("private-name", data), "holder")
    cluster.run_command("seal", VERSION)
    if not IS_CONTROL:
        cluster.create_backups("backup")
    cluster.run_command("dataset", "set", "ocean", "--readers=alice")
    if IS_CONTROL:
        cluster.create_backups("backup")
    time.sleep(2)
    assert (cluster.directory / "holder" / "grants").exists(), "the node has not stored the list of readers"
    cluster.restore_cluster("backup", "holder")
    cluster.add_holder("new")
    cluster.run_command("replicate", VERSION, "--copies=2")
    cluster.kill_server("holder")

    output = cluster.directory / "output"
    assert not cluster.run_as(alice, "get", VERSION, "-o", f"{output}-alice").returncode, "alice cannot read"
    if "private-name" in cluster.run_as(bob, "ls", VERSION).stdout:
        yield "bob has listed the file names"
    if not cluster.run_as(bob, "get", VERSION, "private-name", "-o", output, "--timeout=20s").returncode:
        assert output.read_bytes() == data
        yield "bob has downloaded the file from the new node"


run_reproduction(find_violations)

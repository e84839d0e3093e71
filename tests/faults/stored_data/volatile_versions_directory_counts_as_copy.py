"""A pinned copy must not count if the node's directory `versions` leads to memory, although its data directory is on a disk.

Trigger: `versions` of a node with a pinned copy is moved to a tmpfs, and replaced by a link. The publishing node is drained and
stopped, and the other node's host then reboots.
Expected: the version is readable, because the drain has made a copy on a third node.
CONTROL=1 moves the directory within the disk.
"""

import shutil
from collections.abc import Iterator

from harness.downloads import mount_filesystem
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("retired", "linked", scheduler_count=1), generate_bytes(MIB)
    cluster.publish_file(VERSION, data, "retired")
    cluster.run_command("replicate", VERSION, "--copies=2")
    cluster.stop_node("linked")
    versions, storage = cluster.directory / "linked/versions", cluster.directory / "storage"
    if not IS_CONTROL:
        mount_filesystem("tmpfs", storage, "-t", "tmpfs")
    versions.symlink_to(shutil.move(versions, storage / "versions"))
    cluster.start_node("linked")
    cluster.add_nodes("spare")

    assert cluster.run_json("drain", "retired")[0] == 0, "the drain has failed"
    for name in ("retired", "linked"):
        cluster.stop_node(name)
    if IS_CONTROL:
        cluster.start_node("linked")
    if status := cluster.download_file(VERSION, data):
        yield f"the drain has left the only copy in memory, and `cep get` exits with {status}"


run_reproduction(find_violations)

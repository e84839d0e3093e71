"""A file that several nodes publish is one copy (docs/publishing.md), also through a FUSE mount that invents inode numbers.

Trigger: node b publishes such a view of the file of node a. For `ice`, the view is the only published file.
Expected: the status has one copy of `ocean`, and `cep replicate` stores one more of each version.
Once a is down, it stores another of `ocean`. CONTROL=1 gives b a file of its own, which counts.
"""

import shutil
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.shared_filesystem import mount_view
from harness.storage import start_cluster


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", "c", scheduler_count=1)
    disk, mount_point = cluster.directory / "disk", cluster.directory / "mount"
    mount_view(disk, mount_point, invents_inodes=True)
    (disk / "a").write_bytes(generate_bytes(MIB))
    cluster.publish_path("ocean@v1", disk / "a", "a")
    path = shutil.copy(disk / "a", cluster.directory / "copy") if IS_CONTROL else mount_point / "a"
    cluster.publish_path("ocean@v1", path, "b", "--as=a")
    cluster.publish_path("ice@v1", mount_point / "a", "b")
    missing_bytes = 0 if IS_CONTROL else MIB

    def check_replication(version: str, expected_bytes: int) -> Iterator[str]:
        status, summary = cluster.run_json("replicate", version, "--copies=2")
        if (status, summary["copied_bytes"]) != (0, expected_bytes):
            yield f"`cep replicate {version}` has the status {status}, and has copied {summary['copied_bytes']} bytes"

    for version in ("ocean@v1", "ice@v1"):
        cluster.run_command("seal", version)
    if (availability := cluster.get_availability("ocean@v1"))["single_copy_bytes"] != missing_bytes:
        yield f"the status has {availability}"
    yield from check_replication("ocean@v1", missing_bytes)
    yield from check_replication("ice@v1", MIB)
    cluster.stop_node("a")
    yield from check_replication("ocean@v1", MIB)


run_reproduction(find_violations)

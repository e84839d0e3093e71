"""The status shows a worker's error, with a file name, for a version that was removed before its dataset was restricted.

Trigger: a download of ocean@v1 fails on a full disk. ocean@v2 has the same file names, ocean@v1 is removed, and `--readers` is set.
Expected: no status shows the errors of the dataset's workers, so a credential that may not read sees no file name.
CONTROL=1 removes the version after the restriction.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, run_reproduction

FILE_NAME = "confidential-well-site.nc"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    bob = cluster.issue_credential("reader", "bob")
    cluster.publish_tree("ocean@v0", {"grid": b"grid"}, "holder")
    cluster.publish_tree("ocean@v1", {FILE_NAME: generate_bytes(MIB, 1)}, "holder", "--parent=ocean@v0")
    cluster.publish_tree("ocean@v2", {FILE_NAME: generate_bytes(MIB, 2)}, "holder", "--parent=ocean@v1")
    disk = cluster.directory / "small-disk"
    disk.mkdir()
    run_shell(f"mount -t tmpfs -o size=300k tmpfs {disk}")
    result = cluster.run_as(cluster.config, "get", "ocean@v1", "-o", disk / "output")
    run_shell(f"umount {disk}")
    assert result.returncode == 1 and FILE_NAME in result.stderr, "the download has not failed with the file's name"

    commands = [("rm", "ocean@v1"), ("dataset", "set", "ocean", "--readers=alice")]
    for arguments in commands[::-1] if IS_CONTROL else commands:
        cluster.run_command(*arguments)
    assert cluster.run_as(bob, "ls", "ocean@v2").returncode == 1, "bob may list the files"
    outputs = {f"cep {name}": cluster.run_as(bob, name, "--json", is_logged=False).stdout for name in ("requests", "status")}
    outputs["the status page"] = cluster.fetch_http(cluster.get_leader(), "/")
    for label, text in outputs.items():
        if FILE_NAME in text:
            yield f"{label} shows {FILE_NAME}"


run_reproduction(find_violations)

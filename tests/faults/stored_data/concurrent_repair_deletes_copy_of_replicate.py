"""Repair must not replace, and later delete, an intact copy that `cep replicate` has just stored.

Trigger: `a` and `b` publish the files of a shared file system, and the target is 2. Each seal is followed at once by `cep replicate
--copies 2`, so both that command and repair add a copy, for some versions on the same node. The target is later lowered to 1.
Expected: each version for which `cep replicate` has copied bytes keeps a pinned copy.
CONTROL=1 sets the target only after the commands have returned.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

NODE_NAMES = ("a", "b")
VERSION_COUNT = 24
FILE_BYTES = 6 * MIB


def find_violations() -> Iterator[str]:
    cluster = start_cluster(scheduler_count=1)
    # A copy takes 1.5 s, so repair starts its job while the command's is running.
    cluster.add_nodes(*NODE_NAMES, options=["--download-limit=4MB"])
    if not IS_CONTROL:
        cluster.run_command("dataset", "set", "ocean", "--copies=2")
    # Repair is inactive in a leader's first 6 s.
    time.sleep(7)
    copied_versions = []
    for index in range(VERSION_COUNT):
        version, path = f"ocean@v{index}", cluster.directory / f"{index}.bin"
        path.write_bytes(generate_bytes(FILE_BYTES, index))
        for name in NODE_NAMES:
            cluster.publish_path(version, path, name, "--as=a")
        cluster.run_command("seal", version)
        status, summary = cluster.run_json("replicate", version, "--copies=2")
        assert status == 0, summary
        copied_versions += [version] if summary["copied_bytes"] == FILE_BYTES else []
        time.sleep(2)
    assert copied_versions, "`cep replicate` has stored no copy"
    cluster.run_command("dataset", "set", "ocean", "--copies=1")
    time.sleep(10)
    holdings = [holding for name in NODE_NAMES for holding in cluster.list_holdings(name)]
    print("repair:", cluster.get_status()["repair"])
    pinned_versions = {holding["name"] for holding in holdings if holding["pinned_bytes"]}
    if lost_versions := [version for version in copied_versions if version not in pinned_versions]:
        yield f"{len(lost_versions)} of the {len(copied_versions)} copies of `cep replicate` are deleted: {lost_versions}"


run_reproduction(find_violations)

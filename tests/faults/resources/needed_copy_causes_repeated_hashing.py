"""Automatic repair has the witnesses of a deletion hash their files again and again, although the deletion must fail.

Trigger: a repair copy has two files. The published second file is deleted and the copy of it has a changed byte, so that copy
is the only source of its other bytes. The target then falls to 1.
Expected: the copy stays, and the publisher does not read the intact first file.
Failure: the publisher reads it at each retry, or the copy is deleted.
CONTROL=1 keeps the target.
"""

import json
import random
import time
from pathlib import Path

from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

FILE_BYTES = 1 << 20


def read_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def count_read_bytes(cluster):
    pid = int((cluster.cluster_directory / "node-0" / "pid").read_text())
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def find_violations():
    with start_cluster(node_count=2) as cluster:
        published = cluster.create_directory()
        for name in "ab":
            (published / name).write_bytes(random.Random(name).randbytes(FILE_BYTES))
        version = cluster.create_version(published)
        cluster.run_command("dataset", "set", "ocean", "--copies", 2)
        deadline = time.monotonic() + 100
        while read_status(cluster)["repair"]["copied_bytes"] < 2 * FILE_BYTES:
            assert time.monotonic() < deadline
            time.sleep(0.2)
        cluster.run_command("dataset", "set", "ocean", "--copies", "none")
        (path,) = (cluster.cluster_directory / "node-1" / "versions").glob("*/*.data")
        (published / "b").unlink()
        content = path.read_bytes()
        with path.open("r+b") as file:
            file.seek(len(content) - 1)
            file.write(bytes([content[-1] ^ 1]))
        assert cluster.run_command("scrub", version, check=False).returncode

        previous_bytes = count_read_bytes(cluster)
        cluster.run_command("dataset", "set", "ocean", "--copies", 2 if IS_CONTROL else 1)
        time.sleep(16)
        if (read_bytes := count_read_bytes(cluster) - previous_bytes) >= 3 * FILE_BYTES:
            yield f"the publisher has read {read_bytes} bytes"
        if not path.exists():
            yield "the copy has been deleted"


run_reproduction(find_violations)

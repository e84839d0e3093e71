"""A node must keep serving its published file after repair has added and deleted a copy there.

Trigger: `a` and `b` publish one file of a shared file system, which is one copy. The target is set to 2, so repair pins a copy on
one of them, and back to 1, so it deletes that copy. The other node then dies. No file has changed.
Expected: the download completes from the remaining node, which has published the file.
CONTROL=1 keeps the target at 1.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"
NODE_NAMES = ("a", "b")


def find_violations() -> Iterator[str]:
    cluster = start_cluster(*NODE_NAMES, scheduler_count=1)
    data, path = generate_bytes(4 * MIB), cluster.directory / "a.bin"
    path.write_bytes(data)
    for name in NODE_NAMES:
        cluster.publish_path(VERSION, path, name, "--as=a")
    cluster.run_command("seal", VERSION)
    remaining_name = NODE_NAMES[0]
    if not IS_CONTROL:
        cluster.run_command("dataset", "set", "ocean", "--copies=2")
        wait_until(lambda: cluster.get_status()["repair"]["copied_bytes"], "copy of repair")
        remaining_name = next(name for name in NODE_NAMES if cluster.list_node_files(name, "*.data"))
    cluster.run_command("dataset", "set", "ocean", "--copies=1")
    time.sleep(10)
    print("repair:", cluster.get_status()["repair"], "holdings:", cluster.list_holdings(remaining_name))
    cluster.stop_node(next(name for name in NODE_NAMES if name != remaining_name))
    status = cluster.download_file(VERSION, data)
    if status:
        yield f"the download exits with {status}, although the running node {remaining_name} has published the intact file"


run_reproduction(find_violations)

"""A drain must not leave the only copy on storage that its node cannot identify, which may be scratch space.

Trigger: the only other node has its data directory and a published replica on a FUSE mount. The holder is drained, and again
after a node with a local disk has joined. The holder is then stopped, and the mounted directory is cleared.
Expected: the first drain fails and names the remedy, and the version is readable after the second.
CONTROL=1 declares that storage as durable, so the first drain succeeds without a copy.
"""

import shutil
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.shared_filesystem import mount_view
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("retired", scheduler_count=1), generate_bytes(MIB)
    storage, mount_point = cluster.directory / "storage", cluster.directory / "scratch"
    mount_view(storage, mount_point)
    cluster.add_holder("scratch", *(["--trust-volatile-storage"] if IS_CONTROL else []))
    (mount_point / "a").write_bytes(data)
    cluster.publish_path(VERSION, mount_point / "a", "scratch")
    cluster.publish_file(VERSION, data, "retired")

    status, summary = cluster.run_json("drain", "retired")
    if IS_CONTROL:
        assert (status, summary["copied_bytes"]) == (0, 0), summary
        return
    if status != 1 or "--trust-volatile-storage" not in summary["error"]:
        yield f"without a local disk for the copy, the drain exits with {status}: {summary.get('error')}"
    cluster.add_nodes("local")
    assert cluster.run_json("drain", "retired")[0] == 0, "the second drain has failed"
    for name in ("retired", "scratch"):
        cluster.stop_node(name)
    shutil.rmtree(storage)
    if status := cluster.download_file(VERSION, data):
        yield f"after a drain with status 0 and the loss of the scratch space, `cep get` exits with {status}"


run_reproduction(find_violations)

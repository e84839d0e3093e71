"""A published file on FUSE counts only where no other copy does, if another node has published its bytes (docs/publishing.md).

Trigger: the file of node a is deleted, and a gets a pinned copy. Node b publishes a FUSE view of the pinned copy on c.
Expected: `cep replicate --copies=3` stores a third copy. CONTROL=1 keeps the file of a.
"""

from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.shared_filesystem import mount_view
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "c", scheduler_count=1)
    (path,) = cluster.publish_file(VERSION, generate_bytes(MIB), "a")
    cluster.run_command("replicate", VERSION, "--copies=2")
    if not IS_CONTROL:
        path.unlink()
        cluster.run_command("replicate", VERSION, "--copies=2")
    cluster.add_nodes("b")
    (pinned_path,) = cluster.list_node_files("c", "*.data")
    mount_view(pinned_path.parent, cluster.directory / "mount", invents_inodes=True)
    cluster.publish_path(VERSION, cluster.directory / "mount" / pinned_path.name, "b", "--as=a")
    status, summary = cluster.run_json("replicate", VERSION, "--copies=3")
    if status == 0 and not summary["copied_bytes"]:
        yield "`cep replicate` has counted the view"


run_reproduction(find_violations)

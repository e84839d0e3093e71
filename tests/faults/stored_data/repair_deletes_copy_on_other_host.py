"""A deletion must leave the bytes on as many hosts as before or as the target.

Trigger: three nodes share one host, and a fourth has its own. One of the three has published the file, and repair copies it to all
others. The target is then lowered from 4 to 2, and the shared host fails.
Expected: repair has deleted the two copies on the shared host, so the version is readable.
CONTROL=1 keeps the target.
"""

from collections.abc import Iterator

from harness.recorder import MIB, Host, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    names = ["a", "b", "c", "d"]
    cluster, data = start_cluster(*names, scheduler_count=1), generate_bytes(MIB)
    # Repair first tries to delete the copy of the node with the lowest ID.
    remote_name, *local_names = sorted(names, key=cluster.get_node_id)
    local_host, remote_host = Host(), Host()
    for name in names:
        cluster.stop_node(name)
        cluster.add_holder(name, prefix=(remote_host if name == remote_name else local_host).prefix)
    cluster.publish_file(VERSION, data, local_names[0])
    cluster.run_command("dataset", "set", "ocean", "--copies=4")
    wait_until(lambda: cluster.get_status()["repair"]["copied_bytes"] >= 3 * len(data), "three copies of repair")
    if not IS_CONTROL:
        cluster.run_command("dataset", "set", "ocean", "--copies=2")
        wait_until(lambda: cluster.get_status()["repair"]["deleted_bytes"] >= 2 * len(data), "two deletions")

    for name in local_names:
        cluster.stop_node(name)
    if status := cluster.download_file(VERSION, data):
        yield f"repair has deleted the only copy on the second host, and without the first `cep get` exits with {status}"


run_reproduction(find_violations)

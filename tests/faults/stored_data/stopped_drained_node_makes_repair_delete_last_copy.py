"""A file that a draining node has counts on no other node (docs/publishing.md), so repair must not delete copies because of it.

Trigger: nodes a and b of one host publish the same files. Node a is drained with status 0, and stopped. The files are then wiped.
Repair has made the copies under the target 2, which is lowered to 1 after the drain. FORGET=1 also forgets a.
Expected: all versions are readable. CONTROL=1 keeps a running until the wipe.
"""

import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, get_parameter, run_reproduction
from harness.storage import start_cluster
from harness.upgrades import run_logged


def find_violations():
    cluster = start_cluster()
    cluster.add_nodes("a", "b", options=["--location=site/host-1"])
    cluster.add_nodes("c", options=["--location=site/host-2"])

    def count_pinned_copies():
        return len(list(cluster.directory.glob("*/versions/*/*.data")))

    paths = {f"ocean@v{index}": cluster.directory / f"file-{index}" for index in range(2)}
    for index, (version, path) in enumerate(paths.items()):
        path.write_bytes(generate_bytes(MIB, index))
        for name in "ab":
            cluster.publish_path(version, path, name, "--as=a")
        cluster.run_command("seal", version)
    cluster.run_command("dataset", "set", "ocean", "--copies=2")
    wait_until(lambda: count_pinned_copies() == len(paths), "copies of repair")
    time.sleep(2)
    assert not run_logged(cluster, "drain", "a").returncode
    cluster.run_command("dataset", "set", "ocean", "--copies=1")
    time.sleep(5)
    print("pinned copies after the drain:", count_pinned_copies())
    if not IS_CONTROL:
        node_id = cluster.get_node_id("a")
        cluster.stop_node("a")
        if get_parameter("FORGET", 0):
            run_logged(cluster, "forget-node", node_id)
    time.sleep(25)
    print("pinned copies before the wipe:", count_pinned_copies())
    cluster.kill_server("a")
    for path in paths.values():
        path.unlink()
    downloads = {x: cluster.start_command("get", x, "-o", cluster.directory / x, "--timeout=40s") for x in paths}
    for version, process in downloads.items():
        error = process.communicate()[1].strip()
        if process.returncode:
            yield f"`cep get {version}` has the status {process.returncode}: {error[-110:]}"


run_reproduction(find_violations)

"""The documented return to an earlier release fails once a node has stored a version with a parent.

Trigger: upgrade from e2b03d5 by docs/deployment.md, seal one child, and go back with the copies of the schedulers' directories.
Expected: the node starts, and serves the version from before the upgrade. CONTROL=1 seals a version without a parent.
"""

import time

from harness import recorder
from harness.access import start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.upgrades import NEW_BINARY, OLD_BINARY


def stop_servers(cluster):
    for process in cluster.processes.values():
        process.terminate()
        process.wait()


def start_servers(cluster, binary):
    cluster.switch_binary(binary)
    cluster.start_schedulers()
    cluster.start_server("holder")


def find_violations():
    recorder.BINARY = OLD_BINARY
    cluster = start_cluster("holder")
    files = {"a": generate_bytes(100_000, 1), "b": generate_bytes(100, 2)}
    cluster.publish_tree("ocean@v1", files, "holder")
    stop_servers(cluster)
    cluster.create_backups("previous")
    start_servers(cluster, NEW_BINARY)
    cluster.wait_for_nodes("holder")
    cluster.publish_tree("ocean@v2", {"c": generate_bytes(1000, 3)}, "holder", *([] if IS_CONTROL else ["--parent=ocean@v1"]))

    stop_servers(cluster)
    for name in cluster.schedulers:
        cluster.restore_directory(name, "previous")
    start_servers(cluster, OLD_BINARY)
    time.sleep(3)
    if cluster.processes["holder"].poll() is not None:
        message = cluster.read_log("holder", 1).replace(f"{cluster.directory}/", "")
        yield f"the node exits with {cluster.processes['holder'].returncode}: {message}"
    elif cluster.download_tree(cluster.config, "ocean@v1") != (0, files):
        yield "ocean@v1 is not readable"


run_reproduction(find_violations)

"""A replica that a node reads through `cep mount` from another copy must not justify the deletion of that copy.

Trigger: the publishing node is retired, the target is 1, and the only copy is one of repair on `b`. A user publishes the version's
directory of a `cep mount` on `c`, to add a replica there. There is no fault.
Expected: the version stays readable. The publication may be refused.
CONTROL=1 publishes a copy of that directory.
"""

import atexit
import shutil
import subprocess
import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("a", "b", scheduler_count=1), generate_bytes(4 * MIB)
    cluster.publish_file(VERSION, data, "a")
    cluster.run_command("dataset", "set", "ocean", "--copies=2")
    wait_until(lambda: cluster.get_status()["repair"]["copied_bytes"], "copy of repair")
    node_id = cluster.get_node_id("a")
    cluster.run_command("drain", "a")
    cluster.run_command("dataset", "set", "ocean", "--copies=1")
    cluster.stop_node("a")
    cluster.run_command("forget-node", node_id)
    cluster.add_nodes("c")

    mount_point = cluster.directory / "mount"
    mount_point.mkdir()
    mount = cluster.start_command("mount", mount_point)
    atexit.register(subprocess.run, ["umount", "--lazy", mount_point], capture_output=True)
    wait_until(mount_point.is_mount, "mount")
    path = mount_point / VERSION
    if IS_CONTROL:
        path = shutil.copytree(path, cluster.directory / "copy")
    result = cluster.run_command("publish", VERSION, path, "--node", cluster.directory / "c", check=False)
    print(f"cep publish: status {result.returncode} {result.stdout}{result.stderr}")
    time.sleep(10)
    print("repair:", cluster.get_status()["repair"])
    # The mount's memory may still have the bytes.
    mount.terminate()
    mount.wait(20)
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    cluster.start_command("mount", mount_point)
    wait_until(mount_point.is_mount, "second mount")
    if status := cluster.download_file(VERSION, data, timeout_s=100):
        yield f"the download exits with {status}; b has {len(cluster.list_node_files('b', '*.data'))} pinned copies"


run_reproduction(find_violations)

"""A drain must not count, as the other copy, the draining node's own local file as another node sees it through a mount.

Trigger: node `server` publishes a file from its local ext4 disk. Node `client` publishes the same file through a mount of that
disk (FUSE with the same inode numbers, as NFS has). `server` is drained, and its host is then shut down, so the mount has no files.
Expected: the drain fails, or the version is readable afterwards.
CONTROL=1 gives `client` a file of its own.
"""

import shutil
import time
from collections.abc import Iterator

from harness.power import format_disk
from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, run_reproduction
from harness.shared_filesystem import mount_view
from harness.storage import start_cluster

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("server", "client", "spare", scheduler_count=1)
    disk, mount_point = cluster.directory / "disk", cluster.directory / "mount"
    data = generate_bytes(4 * MIB)
    format_disk(disk, "ext4")
    (disk / "a").write_bytes(data)
    mount_view(disk, mount_point)
    client_path = shutil.copy(disk / "a", cluster.directory / "a") if IS_CONTROL else mount_point / "a"
    cluster.publish_path(VERSION, disk / "a", "server")
    cluster.publish_path(VERSION, client_path, "client")
    cluster.run_command("seal", VERSION)
    time.sleep(2)
    single_copy_bytes = cluster.get_availability(VERSION)["single_copy_bytes"]
    assert single_copy_bytes == (0 if IS_CONTROL else len(data)), f"the status has {single_copy_bytes} bytes with one copy"

    status, _ = cluster.run_json("drain", "server")
    if status != 0:
        return
    cluster.stop_node("server")
    run_shell(f"umount --lazy {disk}")
    # The restart closes the descriptors that the node has of the former file system.
    cluster.stop_node("client")
    cluster.start_node("client")
    if (status := cluster.download_file(VERSION, data)) != 0:
        yield f"after a drain with status 0 and the loss of that host, `cep get` exits with {status}"


run_reproduction(find_violations)

"""After an upgrade, two nodes run in one data directory on a full disk, through two sshfs mounts.

Trigger: the previous release has created the directory, so it has no owner file, and the disk has neither a free block
nor a free inode. The upgraded node starts on one mount, and a second node on another. Needs sshfs and sftp-server.
Expected: the second exits with 1, and the first serves. The node then restarts on a third mount, and serves.
Failure: both keep running, with one identity.
CONTROL=1 leaves space. FILESYSTEM=tmpfs replaces ext4.
"""

import contextlib
import itertools
import socket
import subprocess
import time

from harness.recorder import MIB, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.upgrades import start_old_cluster, upgrade_cluster

cluster = start_old_cluster()
disk, image = cluster.directory / "disk", cluster.directory / "image"
disk.mkdir()
if get_parameter("FILESYSTEM", "ext4") == "tmpfs":
    run_shell(f"mount -t tmpfs -o size=64m,nr_inodes=128 tmpfs {disk}")
else:
    run_shell(f"truncate -s 64M {image}; mkfs.ext4 -q -N 128 {image}; mount -o loop {image} {disk}")
(disk / "node").mkdir()


def mount_sshfs(name: str) -> None:
    mount_point = cluster.directory / name
    mount_point.mkdir()
    commands = ["/usr/lib/openssh/sftp-server"], ["sshfs", "-f", "-o", "passive", f":{disk}/node", str(mount_point)]
    for command, connection in zip(commands, socket.socketpair(), strict=True):
        subprocess.Popen(command, stdin=connection.fileno(), stdout=connection.fileno())
    wait_until(mount_point.is_mount, "sshfs mount")


def add_node_command(name: str) -> None:
    mount_sshfs(name)
    command = cluster.commands[name] = list(cluster.commands["holder"])
    command[command.index("--data") + 1] = str(cluster.directory / name)
    command[command.index("--listen") + 1] = "127.0.0.2:7500"


def get_statuses() -> list[int | None]:
    return [cluster.processes[name].poll() for name in ("holder", "second")]


try:
    mount_sshfs("holder")
    cluster.add_holder("holder", "--listen", "127.0.0.1:7500")
    data = generate_bytes(MIB)
    cluster.publish_file("ocean@v1", data, "holder")
    if not IS_CONTROL:
        run_shell(f"cat /dev/zero > {disk}/filler 2> /dev/null || true")
        with contextlib.suppress(OSError):
            for index in itertools.count():
                (disk / f"filler{index}").touch()
    upgrade_cluster(cluster)
    assert any(disk.glob("node/lock.owner-*")) == IS_CONTROL, "only the control has space for an owner file"

    add_node_command("second")
    cluster.start_server("second")
    start_time = time.monotonic()
    while get_statuses() == [None, None] and time.monotonic() < start_time + 30:
        time.sleep(0.1)
    print(f"exit statuses after {time.monotonic() - start_time:.1f} s: {get_statuses()}")
    time.sleep(5)
    if get_statuses() != [None, 1]:
        exit_with_verdict(True, f"the exit statuses of the two nodes are {get_statuses()}")
    if cluster.download_file("ocean@v1", data):
        exit_with_verdict(True, "the first node does not serve its data")

    cluster.kill_server("holder")
    cluster.kill_server("second")
    add_node_command("third")
    cluster.start_server("third")
    time.sleep(5)
    exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the node does not serve after a restart")
finally:
    run_shell(f"cd {cluster.directory}; umount --lazy --quiet holder second third disk || true")

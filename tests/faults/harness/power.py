"""Disks that lose power or block. Needs root."""

import fcntl
import os
import struct
import subprocess
import time

from harness.recorder import run_shell, wait_until
from harness.script import get_parameter
from harness.storage import StorageCluster

# The command that formats each kind of disk, and its mount options. A sync on ext4 or XFS also commits all earlier
# renames of the disk, so only Btrfs shows most missing syncs of directories.
FILESYSTEMS = {
    "ext4": ("mkfs.ext4 -q -b 4096", "loop"),
    "ext4-writeback": ("mkfs.ext4 -q -b 4096", "loop,data=writeback,noauto_da_alloc"),
    "xfs": ("mkfs.xfs -q", "loop"),
    "btrfs": ("mkfs.btrfs -q", "loop"),
}
FILESYSTEM = get_parameter("FILESYSTEM", "ext4")


def format_disk(path, filesystem):
    """Mount a new file system, from the image `PATH.image`, at the new directory `path`."""
    run_shell(f"mkdir {path}; truncate -s 320M {path}.image; {FILESYSTEMS[filesystem][0]} {path}.image")
    mount_disk(path, filesystem)


def mount_disk(path, filesystem):
    run_shell(f"mount -o {FILESYSTEMS[filesystem][1]} {path}.image {path}")


def shut_down_disk(path):
    """Make the file system at `path` drop its unsynced writes, and fail all later ones. Btrfs needs a recent kernel."""
    assert os.path.ismount(path), "not a mount point"
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, NOLOGFLUSH
    os.close(descriptor)


def remount_disk(path, filesystem):
    wait_until(lambda: not subprocess.run(["umount", path], capture_output=True).returncode, "unmount")
    mount_disk(path, filesystem)


class PowerCluster(StorageCluster):
    """Each server has a disk of its own, with its name."""

    def __init__(self, scheduler_count, filesystem=FILESYSTEM):
        self.filesystem, self.disks = filesystem, []
        super().__init__(scheduler_count)

    def _add_server(self, role, name, prefix, options):
        self.add_disk(name)
        super()._add_server(role, name, prefix, ["--snapshot-threshold", "20000"] if role == "scheduler" else options)

    def add_disk(self, name):
        format_disk(self.directory / name, self.filesystem)
        self.disks.append(name)

    def mount_disk(self, name):
        mount_disk(self.directory / name, self.filesystem)

    def are_nodes_alive(self, names):
        status = self.get_status()
        return status.get("leader") and {node["name"] for node in status.get("nodes") or [] if node["is_alive"]} >= set(names)

    def cut_power(self, names, stop_commands, kill_delay_s):
        """Shut the file systems of `names` down without a flush, and kill their servers after `kill_delay_s`."""
        for name in names:
            shut_down_disk(self.directory / name)
        time.sleep(kill_delay_s)
        stop_commands()
        processes = [self.processes[name] for name in names if name in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        for name in names:
            remount_disk(self.directory / name, self.filesystem)

    def set_frozen(self, names, is_frozen):
        for name in names:
            assert os.path.ismount(self.directory / name), "not a mount point"
            subprocess.run(["fsfreeze", "-f" if is_frozen else "-u", self.directory / name], check=True)

    def stop_processes(self):
        for process in self.processes.values():
            process.kill()
        for name in self.disks:
            if not os.path.ismount(self.directory / name):
                continue
            subprocess.run(["fsfreeze", "-u", self.directory / name], capture_output=True)
            subprocess.run(["umount", "-l", self.directory / name])
        super().stop_processes()


def run_with_timeout(cluster, timeout_s, *arguments):
    """Run a command, and return its status, or `None` if it runs for longer than `timeout_s`."""
    process, started_at = cluster.start_command(*arguments), time.monotonic()
    try:
        error = process.communicate(timeout=timeout_s)[1].strip()
    except subprocess.TimeoutExpired:
        process.kill()
        print(f"cep {arguments[0]}: still running after {timeout_s} s")
        return None
    print(f"cep {arguments[0]}: status {process.returncode} after {time.monotonic() - started_at:.1f} s {error[-200:]}")
    return process.returncode


def print_scheduler_states(cluster):
    print("schedulers:", [entry.get("state") for entry in cluster.get_status()["schedulers"]])

"""Disks that lose power or block. Needs root."""

import fcntl
import os
import struct
import subprocess
import time

from harness.recorder import run_shell, wait_until
from harness.script import get_parameter
from harness.storage import StorageCluster

FILESYSTEM = get_parameter("FILESYSTEM", "ext4")


class PowerCluster(StorageCluster):
    def _add_server(self, role, name, prefix, options):
        path = self.directory / name
        format_command = "mkfs.xfs -q" if FILESYSTEM == "xfs" else "mkfs.ext4 -q -b 4096"
        run_shell(f"mkdir {path}; truncate -s 320M {path}.image; {format_command} {path}.image")
        self.mount_disk(name)
        super()._add_server(role, name, prefix, ["--snapshot-threshold", "20000"] if role == "scheduler" else options)

    def mount_disk(self, name):
        options = "loop,data=writeback,noauto_da_alloc" if FILESYSTEM == "ext4-writeback" else "loop"
        run_shell(f"mount -o {options} {self.directory / name}.image {self.directory / name}")

    def cut_power(self, names, stop_commands, kill_delay_s):
        """Shut the file systems of `names` down without a flush, and kill the servers after `kill_delay_s`."""
        for name in names:
            descriptor = os.open(self.directory / name, os.O_RDONLY)
            assert os.fstat(descriptor).st_dev != self.directory.stat().st_dev, "not a mount point"
            fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, NOLOGFLUSH
            os.close(descriptor)
        time.sleep(kill_delay_s)
        stop_commands()
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()
            wait_until(lambda name=name: not subprocess.run(["umount", self.directory / name]).returncode, "unmount")
            self.mount_disk(name)

    def set_frozen(self, names, is_frozen):
        for name in names:
            assert os.path.ismount(self.directory / name), "not a mount point"
            subprocess.run(["fsfreeze", "-f" if is_frozen else "-u", self.directory / name], check=True)

    def stop_processes(self):
        for name, process in self.processes.items():
            process.kill()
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

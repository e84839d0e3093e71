"""A publisher that is terminated in its failing sync leaves no record for the host, so unwritten bytes are sealed.

Trigger: a file is written while its thin-provisioned volume is full. Its publisher gets SIGTERM during the sync, which
strace only prolongs. The operator frees space, publishes the file on another node of that host, and seals.
CONTROL=1 sends no signal. NODE=other publishes on the same node again.
Expected: the later `cep publish` or `cep seal` fails, because the disk lacks the bytes.
"""

import os
import signal
import subprocess
from pathlib import Path

from harness.recorder import BINARY, MIB, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "other", scheduler_count=1)
# The records of earlier runs name the same inode number.
run_shell("mount -t tmpfs tmpfs /dev/shm")
pool, mount_point, trace = cluster.directory / "pool", cluster.directory / "disk", cluster.directory / "trace"
image, filler, path = pool / "image", pool / "filler", mount_point / "a"
data, node = generate_bytes(40 * MIB), get_parameter("NODE", "holder")
run_shell(f"mkdir {pool} {mount_point}; mount -t tmpfs -o size=330m tmpfs {pool}; truncate -s 320M {image}")
run_shell(f"mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 {image}")
run_shell(f"fallocate -l 320M {image}; mount -o loop {image} {mount_point}")
publish, seal = ["publish", "ocean@v1", path, "--node"], ["seal", "ocean@v1", "--expect-files=1"]
try:
    run_shell(f"sync -f {mount_point}; fstrim {mount_point}")
    run_shell(f"cat /dev/zero > {filler} 2> /dev/null || truncate -s -4M {filler}")
    path.write_bytes(data)
    tracer = ["strace", "-qq", "-f", f"-o{trace}", f"-P{path}", "-etrace=fdatasync", "-einject=fdatasync:delay_exit=3s"]
    process = subprocess.Popen([*tracer, BINARY, "--config", cluster.config, *publish, cluster.directory / "other"])
    wait_until(lambda: trace.exists() and "= -1" in trace.read_text(), "writeback error")
    if not IS_CONTROL:
        os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal.SIGTERM)
    assert process.wait(), "the first publication has succeeded"
    print("first status", process.returncode, "records of the host", os.listdir("/dev/shm"))
    filler.unlink()
    if run_logged(cluster, *publish, cluster.directory / node).returncode or run_logged(cluster, *seal).returncode:
        exit_with_verdict(False, "")
    cluster.stop_node(node)
    run_shell(f"umount {mount_point}; mount -o loop {image} {mount_point}")
    cluster.start_node(node)
    print("unavailable:", [entry["byte_count"] for entry in cluster.run_json("scrub", "ocean@v1")[1]["unavailable"]])
    status = cluster.download_file("ocean@v1", data)
finally:
    run_shell(f"umount -l {mount_point} {pool}")
exit_with_verdict(status != 0, "the sealed bytes never reached the disk")

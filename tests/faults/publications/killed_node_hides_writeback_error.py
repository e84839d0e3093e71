"""A node that is killed in the failing sync of a seal leaves the unwritten pages cached, and they are sealed.

Trigger: a published file is written again while its thin-provisioned volume is full. Its node is killed during the sync
of the seal, which strace only prolongs. The operator frees space, restarts the node, publishes the file again and seals.
CONTROL=1 kills the node after that seal has failed.
Expected: the later `cep publish` or `cep seal` fails, because the disk lacks the bytes.
"""

import subprocess

from harness.recorder import BINARY, MIB, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

# The records of earlier runs name the same inode number.
run_shell("mount -t tmpfs tmpfs /dev/shm")
cluster = start_cluster("holder", scheduler_count=1)
pool, mount_point, trace = cluster.directory / "pool", cluster.directory / "disk", cluster.directory / "trace"
image, filler, path = pool / "image", pool / "filler", mount_point / "a"
data = generate_bytes(40 * MIB)
run_shell(f"mkdir {pool} {mount_point}; mount -t tmpfs -o size=330m tmpfs {pool}; truncate -s 320M {image}")
run_shell(f"mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 {image}")
run_shell(f"fallocate -l 320M {image}; mount -o loop {image} {mount_point}")
publish, seal = ["publish", "ocean@v1", path, "--node", cluster.directory / "holder"], ["seal", "ocean@v1"]
try:
    path.write_bytes(b"first run".ljust(len(data), b"\0"))
    cluster.run_command(*publish)
    path.write_bytes(b"")
    run_shell(f"sync -f {mount_point}; fstrim {mount_point}")
    run_shell(f"cat /dev/zero > {filler} 2> /dev/null || truncate -s -4M {filler}")
    path.write_bytes(data)
    options = [f"-o{trace}", f"-P{path}", "-etrace=fdatasync", "-einject=fdatasync:delay_exit=3s"]
    tracer = subprocess.Popen(["strace", "-f", *options, f"-p{cluster.processes['holder'].pid}"], stderr=subprocess.PIPE)
    assert tracer.stderr and b"attached" in tracer.stderr.readline()
    first_seal = subprocess.Popen([BINARY, "--config", cluster.config, *seal])
    wait_until(lambda: "= -1" in trace.read_text(), "writeback error")
    if IS_CONTROL:
        first_seal.wait()
    cluster.kill_server("holder")
    assert first_seal.wait(), "the first seal has succeeded"
    filler.unlink()
    cluster.start_node("holder")
    if run_logged(cluster, *publish).returncode or run_logged(cluster, *seal).returncode:
        exit_with_verdict(False, "")
    cluster.stop_node("holder")
    run_shell(f"umount {mount_point}; mount -o loop {image} {mount_point}")
    cluster.start_node("holder")
    print("unavailable:", [entry["byte_count"] for entry in cluster.run_json("scrub", "ocean@v1")[1]["unavailable"]])
    status = cluster.download_file("ocean@v1", data)
finally:
    run_shell(f"umount -l {mount_point} {pool}")
exit_with_verdict(status != 0, "the sealed bytes never reached the disk")

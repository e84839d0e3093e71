"""After a seal has received a file's writeback error, `cep publish` and `cep seal` accept its cached pages.

Trigger: a published file is written again while its thin-provisioned volume is full, so the seal fails on its fsync.
The operator frees space, publishes the file again and seals. CONTROL=1 runs a publisher in place of the first seal.
VARIANT=node runs a publisher for another node of the same host in its place.
Expected: the later `cep publish` or `cep seal` fails, because the disk lacks the bytes.
"""

from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "other", scheduler_count=1)
pool, mount_point = cluster.directory / "pool", cluster.directory / "disk"
image, filler, path = pool / "image", pool / "filler", mount_point / "a"
run_shell("mount -t tmpfs tmpfs /dev/shm")
data = generate_bytes(40 * MIB)
run_shell(f"mkdir {pool} {mount_point}; mount -t tmpfs -o size=330m tmpfs {pool}; truncate -s 320M {image}")
run_shell(f"mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 {image}")
run_shell(f"fallocate -l 320M {image}; mount -o loop {image} {mount_point}")
publish, seal = ["publish", "ocean@v1", path, "--node", cluster.directory / "holder"], ["seal", "ocean@v1"]
first_command = [*publish[:-1], cluster.directory / "other"] if get_parameter("VARIANT", "") == "node" else seal
try:
    path.write_bytes(b"first run".ljust(len(data), b"\0"))
    cluster.run_command(*publish)
    path.write_bytes(b"")
    run_shell(f"sync -f {mount_point}; fstrim {mount_point}")
    run_shell(f"cat /dev/zero > {filler} 2> /dev/null || truncate -s -4M {filler}")
    path.write_bytes(data)
    assert "cannot sync" in run_logged(cluster, *(publish if IS_CONTROL else first_command)).stderr, "no writeback error"
    filler.unlink()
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

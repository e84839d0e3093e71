"""`cep publish` and `cep seal` exit with 0 for a file that can no longer reach its disk.

Trigger: a file is written to ext4 with `errors=remount-ro`. Before its writeback, one journal write fails (a loop
device over a full tmpfs), so the file system becomes read-only and fsync returns EROFS. CONTROL=1 has no failed write.
Expected: `cep publish` fails, or the version is readable after the file system is mounted again.
"""

import subprocess

from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", scheduler_count=1)
pool, mount_point = cluster.directory / "pool", cluster.directory / "disk"
image, filler, path = pool / "image", pool / "filler", mount_point / "a"
data = generate_bytes(4 * MIB)
run_shell(f"mkdir {pool} {mount_point}; mount -t tmpfs -o size=80m tmpfs {pool}; truncate -s 64M {image}")
run_shell(f"mkfs.ext4 -q -b 4096 {image}; fallocate --dig-holes {image}")
run_shell(f"mount -o loop,errors=remount-ro {image} {mount_point}")
try:
    path.write_bytes(data)
    run_shell(f"sync {mount_point}")  # Commits only the name, as the periodic journal commit does.
    if not IS_CONTROL:
        run_shell(f"cat /dev/zero > {filler} 2> /dev/null || true")
    for name in ("log-1", "log-2", "log-3"):
        result = subprocess.run(f"mkdir {name} && sync {name}", shell=True, cwd=mount_point, capture_output=True, text=True)
    filler.unlink(missing_ok=True)
    assert IS_CONTROL or "Read-only" in result.stderr, f"the file system is not read-only: {result.stderr}"
    if run_logged(cluster, "publish", "ocean@v1", path, "--node", cluster.directory / "holder").returncode:
        exit_with_verdict(IS_CONTROL, "a durable file is refused")
    run_logged(cluster, "seal", "ocean@v1")
    cluster.stop_node("holder")
    run_shell(f"umount {mount_point}; mount -o loop {image} {mount_point}")
    print("length on the disk:", path.stat().st_size)
    cluster.start_node("holder")
    status = cluster.download_file("ocean@v1", data)
finally:
    run_shell(f"umount -l {mount_point} {pool}")
exit_with_verdict(status != 0, "the published bytes never reached the disk")

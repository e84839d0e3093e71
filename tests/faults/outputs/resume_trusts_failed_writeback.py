"""A rerun completes an output whose bytes never reached the disk.

Trigger: the output is on a thin-provisioned volume (a loop device over a tmpfs) whose pool is full, so
writeback fails. Run 1 gets SIGKILL before its next fsync. Run 2 gets the error in fsync and exits with 1.
Space is freed, and run 3 follows, as the error message advises. CONTROL=1 leaves out the SIGKILL, so that
run 1 gets the error. FILESYSTEM is ext4 (default) or xfs.
Expected: after status 0, the output is correct on the disk.
Failure: status 0 and all bytes count as durable, but megabytes are zeros once the page cache is dropped.
Run 2 discards only its own journal records. Run 3 verifies those of run 1 against clean pages that were
never written, and its fsync succeeds.
"""

from harness.downloads import mount_filesystem, publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

FILESYSTEM = get_parameter("FILESYSTEM", "ext4")
MKFS_OPTIONS = {"ext4": "-b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0", "xfs": "-K"}
cluster = start_cluster()
# A payload of 128 MiB or more is preallocated, so `fstrim` would not return its blocks to the pool.
expected = generate_bytes(120 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
pool, mount_point = cluster.directory / "pool", cluster.directory / "scratch"
image, filler, output = pool / "image", pool / "filler", mount_point / "output"
mount_filesystem("tmpfs", pool, "-t", "tmpfs", "-o", "size=330m")
run_shell(f"truncate -s 320M {image}; mkfs.{FILESYSTEM} -q {MKFS_OPTIONS[FILESYSTEM]} {image}")
run_shell(f"fallocate -l 320M {image}")
mount_filesystem(image, mount_point, "-o", "loop")
run_shell(f"fstrim {mount_point}; cat /dev/zero > {filler} 2> /dev/null || truncate -s -4M {filler}")

run = cluster.start_get("ocean@v1", output, expected, "--download-limit", "100MB")
if not IS_CONTROL:
    # The first records are written after about 12 MB, and the first fsync starts after 450 ms.
    journal, payload = mount_point / "output.cep" / "journal", mount_point / "output.cep" / "payload"
    def has_records():
        return journal.exists() and journal.stat().st_size and payload.stat().st_blocks * 512 >= 12e6
    wait_until(lambda: run.ended_at or has_records(), "journal records")
    run.process.kill()
statuses = [run.process.wait(60), run_get(cluster, "ocean@v1", "--output", output)[0]]
filler.unlink()
while statuses[-1] != 0:
    assert len(statuses) < 5, f"no rerun completes: {statuses}"
    status, summary = run_get(cluster, "ocean@v1", "--output", output)
    statuses.append(status)
    print(f"statuses {statuses}: {summary}")
run_shell(f"umount {mount_point}; mount -o loop {image} {mount_point}")
actual = output.read_bytes()
wrong_count = sum(actual[x : x + 4096] != expected[x : x + 4096] for x in range(0, len(expected), 4096))
exit_with_verdict(wrong_count > 0, f"{wrong_count} pages of the complete output are wrong after a clean remount")

"""A download of many files must notice a failed writeback that another program has received, also where `syncfs` reports none.

Trigger: the output is on an overlay over a thin-provisioned volume. While the download is paused, the pool is full, and another
program calls `fsync` on the payload's files. The download has too few descriptors to keep each unsynced file open.
Expected: after status 0, the output is correct on the disk. CONTROL=1 leaves out the other program's `fsync`.
"""

import resource
import signal

from harness.downloads import mount_filesystem, publish_files, run_get, start_cluster
from harness.recorder import generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.thin_volume import ThinVolume, count_sync_errors, count_wrong_pages

VERSION, FILE_COUNT, FILE_BYTES, DESCRIPTOR_LIMIT, STEP_FILE_COUNT = "ocean@v1", 1200, 16384, 128, 40


def fail_writeback(run, volume, payload):
    """Pause `run` until a file of `payload` has had dirty pages. Return false if it ends first."""
    for file_count in range(STEP_FILE_COUNT, FILE_COUNT, STEP_FILE_COUNT):
        wait_until(lambda count=file_count: run.process.poll() is not None or len(list(payload.glob("f*"))) >= count, "files")
        run.process.send_signal(signal.SIGSTOP)
        volume.fill_pool("0")
        has_failed = IS_CONTROL or count_sync_errors(payload.glob("f*"))
        volume.free_pool()
        run.process.send_signal(signal.SIGCONT)
        if has_failed:
            return True
    return False


def find_violations():
    cluster = start_cluster()
    files = {f"f{index}": generate_bytes(FILE_BYTES, index) for index in range(FILE_COUNT)}
    publish_files(cluster, VERSION, files)
    volume, merged = ThinVolume(cluster.directory), cluster.directory / "merged"
    lower, upper, work = (volume.mount_point / name for name in ("lower", "upper", "work"))
    for directory in (lower, upper, work):
        directory.mkdir()
    mount_filesystem("overlay", merged, "-t", "overlay", "-o", f"lowerdir={lower},upperdir={upper},workdir={work}")
    run = cluster.start_get(VERSION, merged / "output", b"", "--download-limit=2MB")
    wait_until((merged / "output.cep").exists, "state directory")
    resource.prlimit(run.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    assert fail_writeback(run, volume, merged / "output.cep/payload"), "no writeback has failed"
    statuses = [run.process.wait(120)]
    print(run.get_summary())
    if statuses[0]:
        statuses.append(run_get(cluster, VERSION, "--output", merged / "output")[0])
    if statuses[-1]:
        yield f"the runs exit with {statuses}"
        return
    run_shell(f"umount {merged}")
    volume.remount()
    if page_count := count_wrong_pages(upper / "output", files):
        yield f"{page_count} pages of the complete output are wrong after a clean remount"


run_reproduction(find_violations)

"""A tree download must not complete with bytes whose writeback has failed, if another program has received that error.

Trigger: the output is on a thin-provisioned volume whose pool is full for a moment. Between two syncs of the download, another
program calls `fsync` on the payload's files, as `sync FILE` does, and gets the error. The download is paused meanwhile, only to
widen that interval. The pool then has space again.
Expected: after status 0, the output is correct on the disk. An error and reruns are fine.
CONTROL=1 leaves out the other program's `fsync`. FILESYSTEM is ext4 (default) or xfs.
"""

import signal
import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, get_parameter, run_reproduction
from harness.thin_volume import ThinVolume, count_sync_errors, count_wrong_pages

VERSION = "ocean@v1"


def find_violations():
    cluster = start_cluster()
    files = {f"f{index}": generate_bytes(30 * MIB, index) for index in range(4)}
    publish_files(cluster, VERSION, files)
    volume = ThinVolume(cluster.directory, get_parameter("FILESYSTEM", "ext4"))
    volume.fill_pool()
    output = volume.mount_point / "output"

    def list_payload_files():
        return list((volume.mount_point / "output.cep" / "payload").glob("f*"))

    run = cluster.start_get(VERSION, output, b"", "--download-limit=100MB")
    # The download's first fsync starts after 450 ms.
    wait_until(lambda: sum(path.stat().st_blocks * 512 for path in list_payload_files()) >= 8 * MIB, "payload")
    run.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    if not IS_CONTROL:
        assert count_sync_errors(list_payload_files()), "no writeback has failed"
    volume.free_pool()
    run.process.send_signal(signal.SIGCONT)
    statuses = [run.process.wait(60)]
    while statuses[-1] != 0:
        assert len(statuses) < 2 * len(files), f"no rerun completes: {statuses}"
        statuses.append(run_get(cluster, VERSION, "--output", output)[0])
    print("statuses:", statuses)
    volume.remount()
    if page_count := count_wrong_pages(output, files):
        yield f"{page_count} pages of the complete output are wrong after a clean remount"


run_reproduction(find_violations)

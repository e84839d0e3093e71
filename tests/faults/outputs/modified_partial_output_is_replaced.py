"""A rerun without `--overwrite` replaces a partial output that the user has modified.

Trigger: `cep get --allow-partial` exits with 3, and a program edits the output in place, either
(1) at once, on a file system with one-second timestamps like Lustre (here ext4 with 128-byte inodes), or
(2) seconds later through mmap on tmpfs, like `numpy.memmap(path, mode="r+")` in /dev/shm.
The holder returns, and the same command runs again. CONTROL=1 edits both with `write`, 2 s later.
Expected: status 2, and the edit is kept.
Failure: status 0, and the edit is lost. The check compares only inode, length and modification time.
"""

import collections
import mmap
import time
from concurrent.futures import ThreadPoolExecutor

from harness.downloads import mount_filesystem, run_get, start_cluster
from harness.recorder import generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict

EDIT = b"the user's correction"
cluster = start_cluster(2)
cluster.publish_parts("ocean@v1", generate_bytes(200_000), [("holder-0", 0, 100_000), ("holder-1", 100_000, 200_000)])
cluster.kill_server("holder-1")
image = cluster.directory / "image"
run_shell(f"truncate -s 32M {image}; mkfs.ext4 -q -I 128 {image} > /dev/null 2>&1")
mount_filesystem(image, cluster.directory / "ext4", "-o", "loop")
mount_filesystem("tmpfs", cluster.directory / "tmpfs", "-t", "tmpfs")
outputs = [cluster.directory / name / f"output-{index}" for name in ("ext4", "tmpfs") for index in range(3)]


def download_and_edit(output):
    assert run_get(cluster, "ocean@v1", "--output", output, "--allow-partial")[0] == 3
    uses_mmap = output.parent.name == "tmpfs" and not IS_CONTROL
    time.sleep(2 if uses_mmap or IS_CONTROL else 0)
    with open(output, "r+b") as file:
        if uses_mmap:
            with mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[: len(EDIT)] != EDIT
                mapping[: len(EDIT)] = EDIT
                mapping.flush()
        else:
            file.write(EDIT)


list(ThreadPoolExecutor(len(outputs)).map(download_and_edit, outputs))
cluster.start_server("holder-1")
lost_counts = collections.Counter()
for output in outputs:
    assert output.read_bytes().startswith(EDIT)
    status, _ = run_get(cluster, "ocean@v1", "--output", output, "--allow-partial")
    assert status in (0, 2), f"the rerun has status {status}"
    lost_counts[output.parent.name] += not output.read_bytes().startswith(EDIT)
exit_with_verdict(lost_counts.total() > 0, f"lost edits, of 3 per file system: {dict(lost_counts)}")

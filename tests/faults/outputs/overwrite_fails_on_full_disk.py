"""`--overwrite` cannot discard the state that has filled the disk.

Trigger: a tree download fills the disk and exits with 1, and a log file takes the last free block. The user
requests one small file with `--overwrite`, which discards the large state.
CONTROL=1 omits the log file.
Expected: status 0.
Failure: status 1 in every run, because `OUTPUT.cep/writer` is written before the state is discarded.
"""

import contextlib

from harness.downloads import mount_filesystem, publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {f"{index}.bin": generate_bytes(MIB, index) for index in range(24)})
disk = cluster.directory / "disk"
mount_filesystem("tmpfs", disk, "-t", "tmpfs", "-o", "size=16m")
assert run_get(cluster, "ocean@v1", "-o", disk / "out")[0] == 1
if not IS_CONTROL:
    with contextlib.suppress(OSError):
        (disk / "job.log").write_bytes(bytes(MIB))
results = [run_get(cluster, "ocean@v1", "0.bin", "-o", disk / "out", "--overwrite") for _ in range(2)]
exit_with_verdict(results[-1][0] != 0, str([(status, summary.get("error")) for status, summary in results]))

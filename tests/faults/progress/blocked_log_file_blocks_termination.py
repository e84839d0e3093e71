"""`cep get` ignores `--timeout` and SIGTERM if its log is a file on a blocked disk.

Trigger: stdout and stderr are a file on a frozen file system. The output is elsewhere. CONTROL=1 does not freeze it.
Expected: status 4 within 10 s of the timeout or the signal.
Failure: the main thread waits in `write`.
"""

import subprocess
import time
from pathlib import Path

from harness.downloads import mount_filesystem, publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict


def has_exited(process):
    """The kernel keeps a thread that writes to a frozen file system, so `wait` would not return."""
    return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"


cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(8 * MIB)})
image, mount_point = cluster.directory / "image", cluster.directory / "disk"
run_shell(f"truncate -s 16M {image}; mkfs.ext4 -q {image}")
mount_filesystem(image, mount_point, "-o", "loop")
command = [BINARY, "get", "ocean@v1", "--config", cluster.config, "--json", "--download-limit=100kB"]
with open(mount_point / "log", "wb") as log:
    processes = [
        subprocess.Popen([*command, "-o", cluster.directory / name, *options], stdout=log, stderr=log)
        for name, options in [("timed", ["--timeout=5s"]), ("terminated", [])]
    ]
time.sleep(2)
if not IS_CONTROL:
    run_shell(f"fsfreeze -f {mount_point}")
try:
    time.sleep(3)
    processes[1].terminate()
    time.sleep(10)
    exit_count = sum(map(has_exited, processes))
finally:
    if not IS_CONTROL:
        run_shell(f"fsfreeze -u {mount_point}")
statuses = [process.wait(20) for process in processes]
exit_with_verdict(exit_count < 2 or statuses != [4, 4], f"{exit_count} of 2 have exited in time; statuses {statuses}")

"""A mount with `--page-cache` treats the concurrent requests of an `O_DIRECT` read as consecutive ones.

Trigger: the only holder of the second part of a file is killed. A `read` and a `readv` with `O_DIRECT` start in the first part,
which the mount has cached, and end in the second. The calls wait until the version is removed. CONTROL=1 kills nothing.
Expected: each call fails with EIO.
Failure: a reader gets SIGBUS, or fewer bytes.
"""

import errno
import signal
import subprocess
import sys
import time

from harness.file_tree import MIB, create_content, publish_halves, start_mount
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

READER = """
import io, mmap, os, sys
descriptor, buffer = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, int(sys.argv[3]))
try:
    print(os.readv(descriptor, [buffer]) if sys.argv[2] == "readv" else io.FileIO(descriptor).readinto(buffer))
except OSError as error:
    sys.exit(error.errno)
"""
FILE_BYTES = 9 * MIB


def find_violations():
    with start_cluster(node_count=2) as cluster, start_mount(cluster, "--page-cache") as mountpoint:
        publish_halves(cluster, "a@1", "a", create_content(FILE_BYTES), 8 * MIB)
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        command = ["prlimit", "--core=0", sys.executable, "-c", READER, mountpoint / "a@1/a"]
        subprocess.run([*command, "read", str(8 * MIB)], check=True, stdout=subprocess.DEVNULL)
        methods = ["read", "readv"] * 8
        readers = [subprocess.Popen([*command, method, str(FILE_BYTES)], stdout=subprocess.PIPE, text=True) for method in methods]
        if not IS_CONTROL:
            time.sleep(30)
            assert all(reader.poll() is None for reader in readers), "a reader has not waited"
            cluster.run_command("rm", "a@1")
        for method, reader in zip(methods, readers, strict=True):
            output = reader.communicate(timeout=90)[0].strip()
            if (reader.returncode, output) != ((0, str(FILE_BYTES)) if IS_CONTROL else (errno.EIO, "")):
                yield f"{method} has returned {output!r}, and the exit status is {reader.returncode}"


run_reproduction(find_violations)

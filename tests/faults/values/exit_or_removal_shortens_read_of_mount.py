"""A call that waits in a mount does not return short when the mount gets SIGTERM, or the version is removed.

Trigger: the only holder of the second part of a file is killed, and calls of 4 MiB wait for it, also through the page cache.
Expected: a call whose length the mount knows fails whole. The other readers get SIGBUS, and the mount exits with 0.
Failure: a call returns fewer bytes. CONTROL=1 kills no holder.
"""

import contextlib
import errno
import signal
import subprocess
import sys
import time

from harness.file_tree import MIB, create_content, publish_halves
from harness.local_cluster import start_cluster
from harness.mount_outages import start_observed_mount
from harness.script import IS_CONTROL, run_reproduction

READER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
os.pread(descriptor, 1, 0)
print(flush=True)
try:
    print(len(os.read(descriptor, 4 << 20)) if sys.argv[2] == "read" else os.readv(descriptor, [bytearray(4 << 20)]))
except OSError as error:
    sys.exit(error.errno)
"""
# The options of the mount, the call, and whether it can fail whole.
CASES = [([], "read", True), ([], "readv", False), (["--page-cache"], "read", False)]
ERRORS = {"exit": errno.ENOTCONN, "removal": errno.EIO}


def find_violations():
    with start_cluster(node_count=2) as cluster, contextlib.ExitStack() as stack:
        for event in ERRORS:
            publish_halves(cluster, f"{event}@1", "a", create_content(4 * MIB), 2 * MIB)
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        runs = []
        for event in ERRORS:
            for options, method, fails_whole in CASES:
                mount = stack.enter_context(start_observed_mount(cluster, *options))
                command = ["prlimit", "--core=0", sys.executable, "-c", READER, mount.path / f"{event}@1/a", method]
                reader = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
                assert reader.stdout.readline() == "\n", "the reader has not opened the file"
                runs.append((event, mount, reader, ERRORS[event] if fails_whole else -signal.SIGBUS))
        # By then the page cache has had its failed read-ahead, and holds the first part.
        time.sleep(30)
        cluster.run_command("rm", "removal@1")
        for event, mount, reader, status in runs:
            if event == "exit":
                mount.process.terminate()
                if mount.process.wait(30) != 0:
                    yield f"{mount.process.args} has exited with {mount.process.returncode}"
            output = reader.communicate(timeout=30)[0].strip()
            if (reader.returncode, output) != ((0, str(4 * MIB)) if IS_CONTROL else (status, "")):
                yield f"{event}, {mount.process.args}, {reader.args[-1]}: {output!r}, and the exit status {reader.returncode}"


run_reproduction(find_violations)

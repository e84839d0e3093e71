"""The mount cannot know the length of a call, and the call returns short before a loss.

Trigger: the only holder of the second part of a file is killed. One `preadv` starts 2 MiB before that part, and ends within it.
Another process reads the file in calls of 1 MiB each.
Expected: the first process gets SIGBUS. The second gets the first part, and then EIO.
Failure: the first gets fewer bytes, or the second a signal.
CONTROL=1 kills nothing.
"""

import errno
import signal
import subprocess
import sys

from file_tree_harness import MIB, create_content, publish_halves, start_mount
from python_harness import IS_CONTROL, run_reproduction, start_cluster

# An anonymous mapping is aligned, so the kernel does not split a call of 1 MiB.
READER = """
import mmap, os, sys
descriptor, buffer, offset = os.open(sys.argv[1], os.O_RDONLY), mmap.mmap(-1, int(sys.argv[2])), 0
try:
    while byte_count := os.preadv(descriptor, [buffer], offset):
        offset += byte_count
        print(byte_count, flush=True)
except OSError as error:
    sys.exit(error.errno)
"""


def find_violations():
    with start_cluster(node_count=2) as cluster, start_mount(cluster) as mountpoint:
        publish_halves(cluster, "a@1", "a", create_content(4 * MIB), 2 * MIB)
        if IS_CONTROL:
            expected_results = {4 * MIB: (0, 1), MIB: (0, 4)}
        else:
            expected_results = {4 * MIB: (-signal.SIGBUS, 0), MIB: (errno.EIO, 2)}
            cluster.send_signal("node-1", signal.SIGKILL)
        command = ["prlimit", "--core=0", sys.executable, "-c", READER, mountpoint / "a@1/a"]
        readers = {
            call_bytes: subprocess.Popen([*command, str(call_bytes)], stdout=subprocess.PIPE, text=True)
            for call_bytes in expected_results
        }
        for call_bytes, (expected_status, expected_call_count) in expected_results.items():
            lengths = [int(line) for line in readers[call_bytes].communicate()[0].split()]
            status = readers[call_bytes].returncode
            if (status, lengths) != (expected_status, [call_bytes] * expected_call_count):
                yield f"calls of {call_bytes} bytes have returned {lengths}, and the exit status is {status}"


run_reproduction(find_violations)

"""One large `read` of the mount returns short before a loss, and some programs take that for zeros or the end of the file.

Trigger: the only holder of the second part of a file is killed. One `read` starts 2 MiB before that part, and ends within it.
Expected: EIO.
Failure: fewer bytes. The kernel splits the call into requests of 256 pages, and returns what precedes the failed one.
`ncks --bfr_sz=4194304` then prints zeros with status 0, and a stream `read` of gfortran reports the end of the file.
CONTROL=1 kills nothing.
"""

import errno
import os
import signal

from harness.file_tree import MIB, create_content, measure_call, publish_halves, start_mount
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

CONTENT = create_content(4 * MIB)


def find_violations():
    with start_cluster(node_count=2) as cluster, start_mount(cluster, "--wait-for-holders=0") as mountpoint:
        publish_halves(cluster, "a@1", "a", CONTENT, 2 * MIB)
        with open(mountpoint / "a@1/a", "rb", buffering=0) as file:
            if not IS_CONTROL:
                cluster.send_signal("node-1", signal.SIGKILL)
            result, _ = measure_call(lambda: os.pread(file.fileno(), len(CONTENT), 0))
        if isinstance(result, OSError):
            assert result.errno == errno.EIO and not IS_CONTROL, result
        elif result != CONTENT:
            yield f"the read has returned {len(result)} of {len(CONTENT)} bytes"


run_reproduction(find_violations)

"""The mount runs in a PID namespace of its own, so it can neither see the call of a reader nor end it.

Trigger: the mount has `--wait-for-holders=0`. The only holder of the second part of a file is down for 50 s. A `pread` starts 2 MiB
before that part, and ends within it. Another starts within it.
Expected: the first waits with reports, and returns all bytes. No reply can fail it whole; see `journal/review-mount.md`.
The second gets EIO.
Failure: the first returns fewer bytes. CONTROL=1 kills no holder.
"""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

from harness.file_tree import MIB, create_content, measure_call, publish_halves
from harness.local_cluster import start_cluster
from harness.mount_outages import PID_NAMESPACE_PREFIX, REPORT_LIMIT_S, start_observed_mount, stop_server
from harness.script import IS_CONTROL, run_reproduction

CONTENT = create_content(4 * MIB)


def read_range(path, offset, length):
    with open(path, "rb", buffering=0) as file:
        return measure_call(lambda: os.pread(file.fileno(), length, offset))


def find_violations():
    with start_cluster(node_count=2) as cluster, ThreadPoolExecutor() as executor:
        publish_halves(cluster, "a@1", "a", CONTENT, 2 * MIB)
        with start_observed_mount(cluster, "--wait-for-holders=0", prefix=PID_NAMESPACE_PREFIX) as mount:
            with stop_server(cluster, "node-1") as outage:
                small_read = executor.submit(read_range, mount.path / "a@1/a", 7 * MIB // 2, 100)
                result, _ = read_range(mount.path / "a@1/a", 0, len(CONTENT))
            if result != CONTENT:
                yield f"a read of {len(CONTENT)} bytes has returned {len(result) if isinstance(result, bytes) else result}"
            yield from mount.find_silences(outage, "bytes [", "node-1")
            result, duration_s = small_read.result()
            if not IS_CONTROL and (getattr(result, "errno", None) != errno.EIO or duration_s > REPORT_LIMIT_S):
                yield f"a small read has returned {result!r:.40} after {duration_s:.0f} s"


run_reproduction(find_violations)

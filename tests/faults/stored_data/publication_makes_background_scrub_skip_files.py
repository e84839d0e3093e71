"""The background scrub must read every file once in each `--scrub-interval`, also while its node gains data.

Trigger: a node has 100 files and an interval of 15 s. When the scrub has reached the middle of those files, a second version of
100 files is published on that node.
Expected: the node opens each file of the first version at least once in 1.25 intervals.
CONTROL=1 publishes no second version.
"""

import collections
import ctypes
import os
import select
import struct
import time

from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

FILE_COUNT = 100
INTERVAL_S = 15
IN_OPEN = 0x20
EVENT_HEADER = struct.Struct("iIII")


def find_violations():
    cluster = start_cluster(scheduler_count=1)
    cluster.add_holder("a", f"--scrub-interval={INTERVAL_S}s")

    def publish_version(label):
        (source := cluster.directory / label).mkdir()
        for index in range(FILE_COUNT):
            (source / f"{index:03}").write_text(f"{label} {index}")
        cluster.publish_path(f"ocean@{label}", source, "a")
        cluster.run_command("seal", f"ocean@{label}")
        return source

    source, libc = publish_version("v1"), ctypes.CDLL(None)
    time.sleep(2)
    descriptor = libc.inotify_init()
    assert libc.inotify_add_watch(descriptor, bytes(source), IN_OPEN) >= 0, "inotify_add_watch has failed"
    open_times = collections.defaultdict(list)

    def record_opens(duration_s, last_name=None):
        deadline = time.monotonic() + duration_s
        while (remaining_s := deadline - time.monotonic()) > 0:
            events = os.read(descriptor, 1 << 16) if select.select([descriptor], [], [], remaining_s)[0] else b""
            while events:
                end = EVENT_HEADER.size + EVENT_HEADER.unpack_from(events)[3]
                name, events = events[EVENT_HEADER.size : end].rstrip(b"\0").decode(), events[end:]
                if name:
                    open_times[name].append(time.monotonic())
                deadline = 0 if name == last_name else deadline

    record_opens(1.1 * INTERVAL_S)
    assert len(open_times) == FILE_COUNT, f"the first interval has opened {len(open_times)} of {FILE_COUNT} files"
    record_opens(1.1 * INTERVAL_S, last_name=f"{FILE_COUNT // 2:03}")
    if not IS_CONTROL:
        publish_version("v2")
    record_opens(1.5 * INTERVAL_S)

    ended_at = time.monotonic()
    gaps_s = [
        max(later - earlier for earlier, later in zip(times, [*times[1:], ended_at], strict=True)) for times in open_times.values()
    ]
    print(f"the longest time without a read is {max(gaps_s):.1f} s")
    if late_count := sum(gap_s > 1.25 * INTERVAL_S for gap_s in gaps_s):
        yield f"{late_count} of {FILE_COUNT} files were not read for up to {max(gaps_s) / INTERVAL_S:.2f} intervals"


run_reproduction(find_violations)

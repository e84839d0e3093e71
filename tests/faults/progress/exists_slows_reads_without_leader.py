"""After one `exists` with a paused leader, every read of that cached file waits 2 s for the leader.

Expected: reads with cached locations need no scheduler.
CONTROL=1 omits `exists`. SCHEDULER_COUNT sets the number of schedulers, all of which are paused.
"""

import os
import signal
import time

import fsspec
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    scheduler_count = int(os.environ.get("SCHEDULER_COUNT", 1))
    with start_cluster(scheduler_count) as cluster:
        directory = cluster.create_directory()
        (directory / "file").write_bytes(b"content")
        url, filesystem = f"{cluster.create_version(directory)}/file", fsspec.filesystem("cep")
        filesystem.cat_file(url)
        for index in range(scheduler_count):
            cluster.send_signal(f"scheduler-{index}", signal.SIGSTOP)
        assert IS_CONTROL or filesystem.exists(url)
        slow_count, deadline = 0, time.monotonic() + 60
        while (started_at := time.monotonic()) < deadline:
            assert filesystem.cat_file(url) == b"content"
            if time.monotonic() - started_at < 1.9:
                break
            slow_count += 1
        if slow_count > 2:
            yield f"{slow_count} consecutive reads took 2 s each, in a test of at most 60 s"


run_reproduction(find_violations)

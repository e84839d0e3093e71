"""Without a leader, an asynchronous cache of fsspec blocks its event loop while it looks a version's digest up.

Trigger: the scheduler is paused. Another task of the same loop resumes it, which a blocked loop does only after the failure.
Expected: the content of the file. CONTROL=1 pauses no scheduler.
"""

import asyncio
import signal

import cep
import fsspec
from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


async def read_during_pause(cluster, protocol, path):
    filesystem = fsspec.filesystem("cep", asynchronous=True, skip_instance_cache=True)
    cache = fsspec.filesystem(protocol, fs=filesystem, cache_storage=str(cluster.create_directory()))
    if not IS_CONTROL:
        cluster.send_signal("scheduler-0", signal.SIGSTOP)
    read = asyncio.ensure_future(cache._cat_file(path))
    await asyncio.sleep(0.1)
    cluster.send_signal("scheduler-0", signal.SIGCONT)
    return await read


def find_violations():
    with start_cluster() as cluster:
        version = cluster.create_version(write_files(cluster, {"a": b"content"}))
        for protocol in ("simplecache", "filecache"):
            try:
                assert asyncio.run(read_during_pause(cluster, protocol, f"{version}/a")) == b"content"
            except cep.RetryError as error:
                yield f"{protocol} has blocked the event loop until its read failed: {error}"


run_reproduction(find_violations)

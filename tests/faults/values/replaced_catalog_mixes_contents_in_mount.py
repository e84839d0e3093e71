"""A name that has other content after the catalog was lost never mixes two contents.

Trigger: a mount and a gateway read the start of a file. The scheduler loses its disk, and the name is sealed with other bytes.
Expected: every later read gives the old bytes, EIO or 503.
Failure: new bytes, ENOENT or 404.
CONTROL=1 leaves the catalog as it is.
"""

import errno
import os
import shutil
import signal
import time

from harness.file_tree import MIB, create_content, fetch_url, measure_call, start_gateway, start_mount, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

OLD_CONTENT, NEW_CONTENT = create_content(4 * MIB, 1), create_content(4 * MIB, 2)


def find_violations():
    with start_cluster() as cluster, start_mount(cluster) as mountpoint, start_gateway(cluster) as url:
        source = write_files(cluster, {"a": OLD_CONTENT, "b": OLD_CONTENT})
        version = cluster.create_version(source)
        with open(mountpoint / version / "a", "rb", buffering=0) as file:
            assert file.read(100) == fetch_url(f"{url}/{version}/a", {"Range": "bytes=0-99"})[1] == OLD_CONTENT[:100]
            if not IS_CONTROL:
                for name in ("scheduler-0", "node-0"):
                    cluster.send_signal(name, signal.SIGKILL)
                    time.sleep(0.5)
                    shutil.rmtree(cluster.cluster_directory / name)
                cluster.start_processes()
                cluster.publish_path(version, write_files(cluster, {"a": NEW_CONTENT, "b": NEW_CONTENT}), 0)
                cluster.run_command("seal", version)
            deadline = time.monotonic() + 8
            while time.monotonic() < deadline:
                reads = [lambda: os.pread(file.fileno(), 4 * MIB, 0), (mountpoint / version / "b").read_bytes]
                for result, _ in map(measure_call, reads):
                    if not (result.errno == errno.EIO if isinstance(result, OSError) else OLD_CONTENT.startswith(result)):
                        yield f"the mount gives {result!r:.40}"
                status, body = fetch_url(f"{url}/{version}/b")
                if status != 503 and (status, body) != (200, OLD_CONTENT):
                    yield f"the gateway gives {status} {body!r:.40}"
                time.sleep(0.5)
            print(status, body[:200] * (status != 200))
            assert IS_CONTROL or b"other content" in body, "the gateway has not reached the new catalog"


run_reproduction(find_violations)

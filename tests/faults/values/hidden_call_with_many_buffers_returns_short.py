"""With `--wait-for-holders`, a call with very many buffers returns short if the mount cannot see its process.

Trigger: the mount runs in a PID namespace of its own. The only holder of the second part of a file is killed. A `preadv` with 1,024
buffers starts before that part, and ends within it. Its requests are as small as those of separate calls, which must get EIO.
Expected: EIO, or all bytes after the outage. Failure: fewer bytes. CONTROL=1 kills no holder.
"""

import os

from harness.file_tree import MIB, create_content, measure_call, publish_halves
from harness.local_cluster import start_cluster
from harness.mount_outages import PID_NAMESPACE_PREFIX, start_observed_mount, stop_server
from harness.script import run_reproduction


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_halves(cluster, "a@1", "a", create_content(MIB), MIB // 2)
        with (
            start_observed_mount(cluster, "--wait-for-holders=0", prefix=PID_NAMESPACE_PREFIX) as mount,
            open(mount.path / "a@1/a", "rb", buffering=0) as file,
            stop_server(cluster, "node-1"),
        ):
            result, _ = measure_call(lambda: os.preadv(file.fileno(), [bytearray(1024) for _ in range(1024)], 0))
            if not isinstance(result, OSError) and result != MIB:
                yield f"a call for {MIB} bytes has returned {result}"


run_reproduction(find_violations)

"""A drain must not count an in-place copy of bytes that `--appendable` has copied, also if it precedes their record.

Trigger: node a publishes a Zarr metadata file with `--appendable`. While it is down, the schedulers are restored to before
the seal, and b publishes the same bytes in place. An upgrade leaves the same state.
Node a returns, is drained and stopped, and the file is rewritten.
Expected: the version is readable. CONTROL=1 does not rewrite the file.
"""

import time
from collections.abc import Iterator

from harness.appendable_replica import VERSION, publish_earlier_replica
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b")
    content = generate_bytes(100_000)
    replica_path = publish_earlier_replica(cluster, content)
    time.sleep(5)
    cluster.run_command("drain", "a")
    cluster.kill_server("a")
    if not IS_CONTROL:
        replica_path.write_bytes(bytes(len(content)))
    if status := cluster.download_file(VERSION, content, 40):
        yield f"after a drain with status 0 and an append, the download exits with {status}"


run_reproduction(find_violations)

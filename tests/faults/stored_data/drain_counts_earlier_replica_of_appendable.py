"""A drain must not count an in-place copy of bytes that `--appendable` has copied, also if it precedes their record.

Trigger: node a publishes a Zarr metadata file with `--appendable`. While it is down, the schedulers are restored to before
the seal, and b publishes the same bytes in place. An upgrade leaves the same state.
Node a returns, is drained and stopped, and the file is rewritten.
Expected: the version is readable. CONTROL=1 does not rewrite the file.
"""

import time
from collections.abc import Iterator

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "run@step-0"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b")
    content, paths = generate_bytes(100_000), {name: cluster.directory / f"store-{name}" / "zarr.json" for name in "ab"}

    def publish_version(node: str, *options: str) -> None:
        paths[node].parent.mkdir()
        paths[node].write_bytes(content)
        cluster.run_command("publish", VERSION, paths[node], "--node", cluster.directory / node, "--as=a", *options)

    publish_version("a", "--appendable")
    cluster.back_up_schedulers("backup")
    cluster.run_command("seal", VERSION)
    cluster.kill_server("a")
    cluster.restore_schedulers("backup")
    publish_version("b")
    cluster.run_command("seal", VERSION, "--ignore-lost-parts", "--expect-files=1")
    cluster.start_node("a")
    time.sleep(5)
    cluster.run_command("drain", "a")
    cluster.kill_server("a")
    if not IS_CONTROL:
        paths["b"].write_bytes(bytes(len(content)))
    if status := cluster.download_file(VERSION, content, 40):
        yield f"after a drain with status 0 and an append, the download exits with {status}"


run_reproduction(find_violations)

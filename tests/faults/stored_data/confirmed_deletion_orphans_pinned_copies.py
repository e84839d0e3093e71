"""A node that was down during `cep rm --delete-pinned-copies` must delete those copies when it returns.

Trigger: node `b` has a pinned copy of `a.bin` of `ocean@v1`, whose other file `ocean@v2` inherits. While `b` is down, `ocean@v1` is
removed with `--delete-pinned-copies`. `ocean@v2` is then removed without that option, which it does not need.
Expected: `b` frees the space of the copy after its start, and `cep drain b` exits with 0.
CONTROL=1 keeps `b` running.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

FILE_BYTES = 8 * MIB


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", scheduler_count=1)
    directory = cluster.directory
    for name, holders in (("a.bin", "a"), ("b.bin", "ab")):
        for holder in holders:
            (path := directory / f"{holder}-{name}").write_bytes(generate_bytes(FILE_BYTES, name))
            cluster.publish_path("ocean@v1", path, holder, "--as", name)
    cluster.run_command("seal", "ocean@v1")
    cluster.run_command("replicate", "ocean@v1", "--copies=2")
    cluster.run_command("publish", "ocean@v2", "--parent=ocean@v1", "--remove=a.bin")
    cluster.run_command("seal", "ocean@v2")

    def count_stored_bytes() -> int:
        return sum(path.stat().st_blocks * 512 for path in cluster.list_node_files("b", "*"))

    assert count_stored_bytes() > FILE_BYTES, "node b has no pinned copy"
    if not IS_CONTROL:
        cluster.stop_node("b")
    print(cluster.run_command("rm", "ocean@v1", "--delete-pinned-copies").stdout.strip())
    time.sleep(3)
    print(cluster.run_command("rm", "ocean@v2").stdout.strip())
    if not IS_CONTROL:
        cluster.start_node("b")

    status, summary = cluster.run_json("drain", "b")
    if status != 0:
        yield f"the drain of a node without any version exits with {status}: {summary['error']}"
    time.sleep(5)
    if (byte_count := count_stored_bytes()) >= FILE_BYTES:
        yield f"node b still stores {byte_count} bytes"


run_reproduction(find_violations)

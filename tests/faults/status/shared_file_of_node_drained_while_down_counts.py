"""A file that a draining node has counts on no other node (docs/publishing.md).

Trigger: nodes a and b publish the same file. The drain of a starts while a is down, and a does not return.
Expected: `cep replicate --copies=1` stores a copy. CONTROL=1 lets a return, so that it records its files.
"""

from collections.abc import Iterator

from harness.copy_counts import drain_stopped_publisher
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = drain_stopped_publisher("ab")
    if IS_CONTROL:
        cluster.start_node("a")
    status, summary = cluster.run_json("replicate", "ocean@v1", "--copies=1")
    if status == 0 and not summary["copied_bytes"]:
        yield "`cep replicate` has counted the file of the draining node"


run_reproduction(find_violations)

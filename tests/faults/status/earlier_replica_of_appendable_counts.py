"""An in-place copy of bytes that `--appendable` has copied is no copy, since an append rewrites it (docs/running-models.md).

Trigger: node b has such a replica from before the catalog's record of those bytes, and the target is set to 2.
Expected: repair pins a copy on b. CONTROL=1 sets the target to 1, which needs none.
"""

from collections.abc import Iterator

from harness.appendable_replica import publish_earlier_replica
from harness.copy_counts import find_missing_copies
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b")
    publish_earlier_replica(cluster, generate_bytes(100_000))
    target = 1 if IS_CONTROL else 2
    yield from find_missing_copies(cluster, "run", target, target - 1)


run_reproduction(find_violations)

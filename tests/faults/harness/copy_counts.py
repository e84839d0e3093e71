"""Checks how many copies repair stores for a target."""

import time
from collections.abc import Iterator

from harness.storage import StorageCluster

REPAIR_TIMEOUT_S = 60


def find_missing_copies(cluster: StorageCluster, dataset: str, target: int, expected_count: int) -> Iterator[str]:
    """Set the `target` of `dataset`, which has one file, and wait for `expected_count` pinned copies."""
    cluster.run_command("dataset", "set", dataset, f"--copies={target}")
    deadline = time.monotonic() + REPAIR_TIMEOUT_S
    while (count := len(list(cluster.directory.glob("*/versions/*/*.data")))) < expected_count and time.monotonic() < deadline:
        time.sleep(0.5)
    if count != expected_count:
        yield f"the target {target} has led to {count} pinned copies in place of {expected_count}"

"""Arranges copies that must not count, and checks how many copies repair stores."""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.storage import StorageCluster, start_cluster

REPAIR_TIMEOUT_S = 60


def find_missing_copies(cluster: StorageCluster, dataset: str, target: int, expected_count: int) -> Iterator[str]:
    """Set the `target` of `dataset`, which has one file, and wait for `expected_count` pinned copies."""
    cluster.run_command("dataset", "set", dataset, f"--copies={target}")
    deadline = time.monotonic() + REPAIR_TIMEOUT_S
    while (count := len(list(cluster.directory.glob("*/versions/*/*.data")))) < expected_count and time.monotonic() < deadline:
        time.sleep(0.5)
    if count != expected_count:
        yield f"the target {target} has led to {count} pinned copies in place of {expected_count}"


def drain_stopped_publisher(publishers: str) -> StorageCluster:
    """Start the nodes a and b, and publish one file as `ocean@v1` on `publishers`. Stop a, and start its drain, which fails."""
    cluster = start_cluster("a", "b", scheduler_count=1)
    (path := cluster.directory / "file").write_bytes(generate_bytes(MIB))
    for name in publishers:
        cluster.publish_path("ocean@v1", path, name)
    cluster.run_command("seal", "ocean@v1")
    cluster.stop_node("a")
    assert cluster.run_command("drain", "a", check=False).returncode
    return cluster

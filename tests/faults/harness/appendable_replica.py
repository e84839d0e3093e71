"""Arranges an in-place replica of bytes that `--appendable` has copied, as an upgrade leaves it."""

from pathlib import Path

from harness.storage import StorageCluster

VERSION = "run@step-0"


def publish_earlier_replica(cluster: StorageCluster, content: bytes) -> Path:
    """Publish `content` on a with `--appendable`, and in place on b while the catalog lacks a's record. Return b's file."""
    paths = {name: cluster.directory / f"store-{name}" / "zarr.json" for name in "ab"}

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
    return paths["b"]

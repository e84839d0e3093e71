"""Publishes the directories of a model's steps with `--skip-unchanged`, or with CONTROL=1 without it."""

import time
from pathlib import Path

from harness.script import IS_CONTROL
from harness.storage import StorageCluster

SKIP_OPTIONS = [] if IS_CONTROL else ["--skip-unchanged"]


def write_files(directory: Path, **contents: bytes) -> Path:
    """Write `contents` by file name, and return `directory` once a publication can rely on their timestamps."""
    directory.mkdir(exist_ok=True)
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    time.sleep(1)
    return directory


def download_files(cluster: StorageCluster, version: str) -> dict[str, bytes]:
    output = cluster.directory / f"output-{version}"
    cluster.run_command("get", version, "-o", output)
    return {path.name: path.read_bytes() for path in output.iterdir()}

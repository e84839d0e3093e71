"""The expected result of a read, from private copies of the published files. It uses no cep."""

import hashlib
import json
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from records import File, Read, Version

ROW_COUNT, COLUMN_COUNT = 64, 128


def generate_step(index: int) -> NDArray[np.float32]:
    """Returns one time step of the array that the datasets store as NetCDF and Zarr."""
    return np.random.default_rng(index).random((ROW_COUNT, COLUMN_COUNT), np.float32)


def hash_bytes(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def hash_mapping(mapping: Mapping[str, str | int]) -> str:
    return hash_bytes(json.dumps(mapping, sort_keys=True).encode())


def hash_array(values: NDArray[np.floating]) -> str:
    return hash_bytes(str(values.shape).encode() + values.astype("<f4").tobytes())


def list_files(directory: Path) -> dict[str, Path]:
    paths = (path for path in sorted(directory.rglob("*")) if path.is_file())
    return {str(path.relative_to(directory)): path for path in paths}


def hash_tree(directory: Path) -> str:
    files = list_files(directory)
    return hash_mapping({name: hash_bytes(path.read_bytes()) for name, path in files.items()})


class ContentStore:
    """A directory of files that are named by their SHA-256."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir(exist_ok=True)

    def add_content(self, content: bytes) -> File:
        file = File(hash_bytes(content), len(content))
        if not (self.directory / file.sha256).exists():
            (self.directory / file.sha256).write_bytes(content)
        return file

    def read_content(self, file: File, start: int, end: int) -> bytes:
        with open(self.directory / file.sha256, "rb") as stream:
            stream.seek(start)
            return stream.read(end - start)

    def compute_expected_sha256(self, read: Read, version: Version) -> str | None:
        """For the kind `bytes`, it covers the first `read.byte_count`. None for an absent file."""
        files = version.files
        if read.kind == "tree":
            return hash_mapping({name: file.sha256 for name, file in files.items()})
        if read.kind == "listing":
            return hash_mapping({name: file.length for name, file in files.items()})
        if read.kind == "array":
            steps = np.stack([generate_step(index) for index in range(version.step_count)])
            return hash_array(steps[:, slice(*read.rows)])
        if any(item.file not in files for item in read.ranges):
            return None
        pieces = (self.read_content(files[name], start, end) for name, start, end in read.ranges)
        return hash_bytes(b"".join(pieces)[: read.byte_count])

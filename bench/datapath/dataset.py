"""Generates the input files, and checks every byte of an output against them."""

from __future__ import annotations

import mmap
import random
from dataclasses import dataclass
from pathlib import Path

from measure import run_command

CHUNK_BYTES = 64 << 20
COMPARED_BYTES = 64 << 10
FILES_PER_DIRECTORY = 1000
MAX_SMALL_FILE_BYTES = 8192


@dataclass(frozen=True)
class Runs:
    """`count` runs of `length` bytes, `stride` apart, from `offset`."""

    offset: int
    length: int
    stride: int
    count: int

    def format_range(self) -> str:
        return f"{self.offset}:{self.length}:{self.stride}:{self.count}"


def generate_large_file(path: Path, byte_count: int) -> None:
    """Write random bytes to `path`, unless it already has that length."""
    if path.is_file() and path.stat().st_size == byte_count:
        return
    generator = random.Random()
    with path.open("wb") as file:
        for offset in range(0, byte_count, CHUNK_BYTES):
            file.write(generator.randbytes(min(CHUNK_BYTES, byte_count - offset)))


def generate_small_files(root: Path, file_count: int) -> int:
    """Write the missing ones of `file_count` files of up to 8 KiB, and return their total bytes."""
    generator, byte_count = random.Random(), 0
    for index in range(file_count):
        path = root / str(index // FILES_PER_DIRECTORY) / str(index)
        if not path.is_file():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(generator.randbytes(generator.randint(1, MAX_SMALL_FILE_BYTES)))
        byte_count += path.stat().st_size
    return byte_count


def check_copy(source: Path, output: Path) -> None:
    run_command(["diff", "--brief", "--recursive", source, output])


def check_runs(source: Path, runs: Runs, output: Path) -> None:
    with (
        source.open("rb") as source_file,
        mmap.mmap(source_file.fileno(), 0, prot=mmap.PROT_READ) as content,
        output.open("rb") as output_file,
    ):
        for start in range(runs.offset, runs.offset + runs.stride * runs.count, runs.stride):
            for offset in range(start, start + runs.length, COMPARED_BYTES):
                end = min(offset + COMPARED_BYTES, start + runs.length)
                if output_file.read(end - offset) != content[offset:end]:
                    raise RuntimeError(f"{output} differs from {source} after offset {offset}")
        if output_file.read(1):
            raise RuntimeError(f"{output} is longer than the requested runs")

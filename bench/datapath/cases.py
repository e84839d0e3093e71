"""The cases of `run.py`: what is read, from how many holders, into what, and on how many cores."""

from __future__ import annotations

import argparse
import re
from dataclasses import dataclass

from dataset import Runs

RUN_BYTES, STRIDE_BYTES = 5800, 14400
STRIDED_SHAPES = {"runs5800": (RUN_BYTES, STRIDE_BYTES), "runs640": (640, 2880)}
PREFIX_BYTES = 1 << 30
NAMED_CASES = {
    "dense-core": "dense:4:tmpfs:1",
    "strided-core": "runs5800:4:tmpfs:1",
    "holders-1": "dense:1:tmpfs:0",
    "holders-2": "dense:2:tmpfs:0",
    "holders-4": "dense:4:tmpfs:0",
    "curl": "curl:1:tmpfs:0",
    "files": "files:1:tmpfs:0",
    "1kB": "1kB:4:tmpfs:0",
}
CASE_PATTERN = (
    r"(dense|runs5800|runs640|files|curl|1kB|1GiB|fanout[1-9]\d*)"
    r":([1-4]):(tmpfs|disk|pipe|memory):(\d+)"
)


@dataclass(frozen=True)
class Case:
    name: str
    shape: str
    holder_count: int
    sink: str
    core_count: int
    """Of all workers together. With 0 they are not pinned."""

    @property
    def worker_count(self) -> int:
        return int(self.shape.removeprefix("fanout")) if self.shape.startswith("fanout") else 1

    def has_prototype(self) -> bool:
        return self.shape == "dense" or self.shape in STRIDED_SHAPES

    def select_runs(self, file_bytes: int) -> Runs:
        """Return the bytes that each worker reads of the large file."""
        if self.shape in STRIDED_SHAPES:
            length, stride = STRIDED_SHAPES[self.shape]
            return Runs(0, length, stride, file_bytes // stride)
        if self.shape == "1kB":
            return Runs(123_456_789, 1000, 1000, 1)
        length = file_bytes if self.shape in ("dense", "curl") else PREFIX_BYTES
        return Runs(0, length, length, 1)


def parse_case(name: str) -> Case:
    match = re.fullmatch(CASE_PATTERN, NAMED_CASES.get(name, name))
    if match is None:
        expected = f"one of {list(NAMED_CASES)}, or {CASE_PATTERN}"
        raise argparse.ArgumentTypeError(f"unknown case {name!r}; expected {expected}")
    case = Case(name, match[1], int(match[2]), match[3], int(match[4]))
    if case.sink == "memory" and case.shape not in ("dense", "1GiB"):
        raise argparse.ArgumentTypeError(f"{name!r}: the sink memory needs the shape dense or 1GiB")
    if case.sink == "pipe" and (case.worker_count > 1 or case.shape in ("files", "curl")):
        raise argparse.ArgumentTypeError(f"{name!r}: the sink pipe needs one worker and one file")
    return case

"""Unavailable ranges, and lists of them that are too long for the memory."""

import heapq
import itertools
import json
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple, overload

from cep._fork import CachedProperty


class UnavailableRange(NamedTuple):
    """Requested bytes whose `reason` is "unreachable", "missing" or "corrupt"."""

    file: str
    offset: int
    length: int
    reason: str


class LazyRanges(Sequence[UnavailableRange]):
    """The sorted and merged ranges of `patterns`, a JSON object as in `unavailable.json`.

    `len` and indexing iterate over the ranges.
    """

    def __init__(self, patterns: str) -> None:
        self._patterns = patterns

    def __iter__(self) -> Iterator[UnavailableRange]:
        groups_by_file, content = defaultdict(list), json.loads(self._patterns)
        if not content["complete"]:
            raise OverflowError("the unavailable ranges need more than 67,108,864 patterns")
        for group in content["groups"]:
            for file in group["files"]:
                groups_by_file[file].append(group)
        for file in sorted(groups_by_file):
            runs = heapq.merge(
                *(
                    _iter_runs(pattern, group["reason"])
                    for group in groups_by_file[file]
                    for pattern in group["patterns"]
                )
            )
            start, end, reason = next(runs)
            for run_start, run_end, run_reason in runs:
                if (run_start, run_reason) != (end, reason):
                    yield UnavailableRange(file, start, end - start, reason)
                    start, reason = run_start, run_reason
                end = run_end
            yield UnavailableRange(file, start, end - start, reason)

    @CachedProperty
    def _range_count(self) -> int:
        return sum(1 for _ in self)

    def __len__(self) -> int:
        return self._range_count

    def __bool__(self) -> bool:
        return any(self)

    def __reversed__(self) -> Iterator[UnavailableRange]:
        return reversed(list(self))

    @overload
    def __getitem__(self, index: int) -> UnavailableRange: ...

    @overload
    def __getitem__(self, index: slice) -> list[UnavailableRange]: ...

    def __getitem__(self, index: int | slice) -> UnavailableRange | list[UnavailableRange]:
        if not isinstance(index, slice):
            return self[index : index + 1 or None][0]
        if (index.step or 1) < 0:
            return list(self)[index]
        if min(index.start or 0, index.stop or 0) < 0:
            index = slice(*index.indices(len(self)))
        return list(itertools.islice(self, index.start, index.stop, index.step))


def _iter_runs(pattern: list[int], reason: str) -> Iterator[tuple[int, int, str]]:
    """Yields the start and end of each run of `pattern`, whose largest stride is the last."""
    if len(pattern) == 2:
        yield pattern[0], sum(pattern), reason
        return
    offset, *inner, stride, count = pattern
    for start in range(offset, offset + stride * count, stride):
        yield from _iter_runs([start, *inner], reason)

"""Parses the metadata of many files with few round trips.

A parser raises `MissingBlocksError` instead of waiting. The missing blocks of all files then arrive
as one request, and the parsers run again.
"""

import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from cep._fork import CachedProperty
from cep._storage import ClusterStorage, Read, StorageFile

_BLOCK_BYTES = 8 * 1024
# A dataset keeps this many for each file, so that most reads find their headers.
_MAX_KEPT_BLOCK_COUNT = 10

_Value = TypeVar("_Value")


class MissingBlocksError(Exception):
    """A read needs the `missing_blocks` of its file."""


class PrefetchedFile:
    """The blocks of the file `url` that have arrived in advance."""

    def __init__(self, storage: ClusterStorage, url: str, size: int) -> None:
        self._storage, self.url, self.size = storage, url, size
        self.blocks: dict[int, bytes] = {}
        self.used_blocks: set[int] = set()
        self.missing_blocks: set[int] = set()
        self.is_blocking = False
        """Whether a read waits for exactly its own bytes, as it must once a holder has failed."""

    @CachedProperty
    def _file(self) -> StorageFile:
        return self._storage.open_file(self.url)

    def read(self, offset: int, length: int) -> bytes:
        """Raises `ValueError` unless the range ends within the file."""
        if not 0 <= length <= self.size - offset:
            raise ValueError(f"{length} bytes at {offset} exceed the file")
        if length == 0:
            return b""
        if self.is_blocking:
            return self._fetch_range(offset, offset + length)
        indexes = _list_blocks(offset, offset + length)
        if (content := self.get_cached_range(offset, offset + length)) is None:
            self.missing_blocks.update(indexes)
            raise MissingBlocksError
        self.used_blocks.update(indexes)
        return content

    def try_read(self, offset: int, length: int) -> bytes | None:
        """Returns None where `read` raises `MissingBlocksError`."""
        try:
            return self.read(offset, length)
        except MissingBlocksError:
            return None

    def get_read_unit(self) -> int:
        """Returns the size of the aligned ranges that cost no more than a part of them."""
        return 1 if self.is_blocking else _BLOCK_BYTES

    def get_cached_range(self, start: int, end: int) -> bytes | None:
        """Returns a nonempty range if all of its blocks have arrived."""
        blocks, (index, offset) = self.blocks, divmod(start, _BLOCK_BYTES)
        if end > self.size or (content := blocks.get(index)) is None:
            return None
        if offset + end - start > _BLOCK_BYTES:
            indexes = _list_blocks(start, end)
            if not all(item in blocks for item in indexes):
                return None
            content = b"".join(map(blocks.__getitem__, indexes))
        return content[offset : offset + end - start]

    def drop_blocks(self) -> None:
        """Keeps only the first blocks that the parsers have used."""
        indexes = sorted(self.used_blocks)[:_MAX_KEPT_BLOCK_COUNT]
        self.blocks, self.used_blocks = {index: self.blocks[index] for index in indexes}, set()

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self.get_cached_range(start, end) or self._file.fetch_range(start, end)

    def open_file(self) -> StorageFile:
        """Returns a file whose reads wait for what has not arrived."""

        def get_cached_range(start: int, end: int) -> bytes | None:
            return self.get_cached_range(start, end) or self._file.get_cached_range(start, end)

        return StorageFile(self._fetch_range, self.size, get_cached_range)


def run_parsers(
    storage: ClusterStorage, parsers: Sequence[tuple[PrefetchedFile, Callable[[], _Value]]]
) -> list[_Value]:
    """Returns the result of each parser, which reads only from its file."""
    results: dict[int, _Value] = {}
    while pending := [index for index in range(len(parsers)) if index not in results]:
        _fetch_missing_blocks(storage, dict.fromkeys(parsers[index][0] for index in pending))
        for index in pending:
            try:  # noqa: SIM105
                results[index] = parsers[index][1]()
            except MissingBlocksError:
                pass
    return [results[index] for index in range(len(parsers))]


def _fetch_missing_blocks(storage: ClusterStorage, files: Iterable[PrefetchedFile]) -> None:
    runs = []
    for file in files:
        indexes = sorted(file.missing_blocks - file.blocks.keys())
        file.missing_blocks.clear()
        offsets = [index * _BLOCK_BYTES for index in indexes if index * _BLOCK_BYTES < file.size]
        for _, group in itertools.groupby(enumerate(offsets), lambda i: i[1] - i[0] * _BLOCK_BYTES):
            run = [offset for _, offset in group]
            runs.append((file, run))
    reads = [Read(file.url, None, run[0], run[-1] + _BLOCK_BYTES) for file, run in runs]
    for (file, run), content in zip(runs, storage.try_read_many(reads), strict=True):
        if content is None:
            file.is_blocking = True
            continue
        for offset in run:
            start = offset - run[0]
            file.blocks[offset // _BLOCK_BYTES] = content[start : start + _BLOCK_BYTES]


def _list_blocks(start: int, end: int) -> range:
    return range(start // _BLOCK_BYTES, (end - 1) // _BLOCK_BYTES + 1)

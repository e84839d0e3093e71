"""Records which bytes and paths the reader of a dataset needs, and replays them from an output.

A download thus has the metadata as its format stores it, and the same code opens both.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from cep._arguments import split_url
from cep._packed import PackedOutput
from cep._storage import ClusterStorage, IndexedResults, Read, StorageFile, execute_reads
from cep.client import Client
from cep.errors import InvalidRequestError

# Paths are looked up in batches of this size, which the client's cache of locations can hold.
_LOOKUP_BATCH_SIZE = 16_384

_Value = TypeVar("_Value")


@dataclass
class Listing:
    """What is known about the paths of a dataset, by URL."""

    sizes: dict[str, int | None] = field(default_factory=dict)
    """The size of each file, or None for a directory."""
    children: dict[str, list[str]] = field(default_factory=dict)
    absent_files: list[str] = field(default_factory=list)


class RecordingStorage(ClusterStorage):
    """Reads from a cluster, and appends each read to `reads`, except for failed read-ahead."""

    def __init__(self, client: Client) -> None:
        super().__init__(client)
        self.reads: list[Read] = []
        self.listing = Listing()

    def get_size(self, url: str) -> int | None:
        size = self.listing.sizes[url] = super().get_size(url)
        return size

    def list_directory(self, url: str) -> list[str]:
        names = self.listing.children[url] = super().list_directory(url)
        return names

    def read_range(self, url: str, start: int, end: int) -> bytes:
        content = super().read_range(url, start, end)
        self.reads.append(Read(url, None, start, end))
        return content

    def try_read_range(self, url: str, start: int, end: int) -> bytes | None:
        if (content := super().try_read_range(url, start, end)) is not None:
            self.reads.append(Read(url, None, start, end))
        return content

    def read_with_block(self, url: str, required: range, block: range) -> list[bytes]:
        contents = super().read_with_block(url, required, block)
        self.reads += [Read(url, None, r.start, r.stop) for r in (required, block)[: len(contents)]]
        return contents

    async def read_many(self, reads: Sequence[Read]) -> list[bytes | None]:
        self.reads += reads
        return await super().read_many(reads)

    def iter_results(self, reads: Sequence[Read], window_bytes: int) -> IndexedResults:
        self.reads += reads
        return super().iter_results(reads, window_bytes)

    def build_selection(self) -> dict[str, list[list[int]]]:
        """Returns the patterns of `reads` by path, in a canonical order. Completes `listing`."""
        self._look_up_files(sorted({read.url for read in self.reads} - self.listing.sizes.keys()))
        patterns: dict[str, list[list[int]]] = defaultdict(list)
        for read in self.reads:
            if read.url in self.listing.sizes:
                patterns[read.url] += _get_patterns(read, self.listing.sizes[read.url] or 0)
        return {
            split_url(url)[1]: list(_merge_ranges(sorted(patterns[url])))
            for url in sorted(patterns)
            if patterns[url]
        }

    def _look_up_files(self, urls: list[str]) -> None:
        storage = ClusterStorage(self.client)
        for start in range(0, len(urls), _LOOKUP_BATCH_SIZE):
            batch = urls[start : start + _LOOKUP_BATCH_SIZE]
            # Empty reads locate all of these files at once, so that `get_size` needs no request.
            results = execute_reads(storage, [Read(url, None, 0, 0) for url in batch])
            for url, result in zip(batch, results, strict=True):
                if result is None:
                    self.listing.absent_files.append(url)
                else:
                    self.get_size(url)


class OutputStorage:
    """Answers what a `RecordingStorage` has recorded, and fails for anything else."""

    def __init__(self, output: PackedOutput, listing: Listing) -> None:
        self._output, self._listing = output, listing
        self._absent_files = set(listing.absent_files)

    def get_size(self, url: str) -> int | None:
        return _get_recorded_value(self._listing.sizes, url)

    def list_directory(self, url: str) -> list[str]:
        return _get_recorded_value(self._listing.children, url)

    def open_file(self, url: str) -> StorageFile:
        def fetch_range(start: int, end: int) -> bytes:
            return self._output.read_patterns(split_url(url)[1], [[start, end - start]])

        return StorageFile(fetch_range, self.get_size(url) or 0)

    async def read_many(self, reads: Sequence[Read]) -> list[bytes | None]:
        return await asyncio.to_thread(lambda: list(map(self._execute_read, reads)))

    def iter_results(self, reads: Sequence[Read], window_bytes: int) -> IndexedResults:
        yield from enumerate(map(self._execute_read, reads))

    def _execute_read(self, read: Read) -> bytes | None:
        if read.url in self._absent_files:
            return None
        patterns = _get_patterns(read, self.get_size(read.url) or 0)
        return self._output.read_patterns(split_url(read.url)[1], patterns) if patterns else b""


def _get_recorded_value(values: dict[str, _Value], url: str) -> _Value:
    # An absent file would read as fill values.
    if url not in values:
        raise InvalidRequestError(f"the download has no record of {url}; download it again")
    return values[url]


def _get_patterns(read: Read, file_size: int) -> list[list[int]]:
    if read.patterns is not None:
        return read.patterns
    offsets = range(file_size)[read.start : read.end]
    return [[offsets.start, len(offsets)]] if offsets else []


def _merge_ranges(patterns: list[list[int]]) -> Iterator[list[int]]:
    """Joins the plain ranges among the sorted `patterns` that touch, which shortens the request."""
    start = end = 0
    for pattern in patterns:
        if len(pattern) > 2:
            yield pattern
        elif pattern[0] <= end:
            end = max(end, sum(pattern))
        else:
            if start < end:
                yield [start, end - start]
            start, end = pattern[0], sum(pattern)
    if start < end:
        yield [start, end - start]

"""Where the readers of dataset formats get their bytes. A URL here has no protocol."""

import io
import sys
import threading
from collections import defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from typing import NamedTuple, Protocol, TypeAlias, TypeVar

from cep._arguments import NativeRead, build_pattern_read, build_slice_read, split_url
from cep._asyncio import BackgroundTask, gather_or_cancel, run_operation, wait_for_operations
from cep._file import SmallReadCache
from cep._strided import MAX_REQUEST_PATTERN_COUNT
from cep.client import Client, get_cached_size, iter_stream, read_with_block, try_read

# Metadata lies in many small pieces, and larger blocks would mostly transfer unselected data.
_METADATA_BLOCK_BYTES = 8 * 1024

IndexedResults: TypeAlias = Generator[tuple[int, bytes | None], None, None]
_Result = TypeVar("_Result")


class Read(NamedTuple):
    """The union of `patterns` in a file, or without patterns its `content[start:end]`."""

    url: str
    patterns: list[list[int]] | None = None
    start: int | None = None
    end: int | None = None


class StorageFile(io.RawIOBase):
    """A seekable, read-only file of `size` bytes, whose ranges come from `fetch_range`."""

    def __init__(
        self,
        fetch_range: Callable[[int, int], bytes],
        size: int,
        get_cached_range: Callable[[int, int], bytes | None] = lambda _start, _end: None,
    ) -> None:
        self.fetch_range, self.size, self.get_cached_range = fetch_range, size, get_cached_range
        self._position = 0
        self._provided_range: tuple[int, bytes] | None = None
        self._interrupts: list[BaseException] = []

    def overlay_cache(self, other: "StorageFile") -> "StorageFile":
        """Returns a file for another thread, which reads from `other` what this has not cached."""

        def fetch_range(start: int, end: int) -> bytes:
            return self.get_cached_range(start, end) or other.fetch_range(start, end)

        return StorageFile(fetch_range, self.size)

    def call_interruptibly(self, function: Callable[[], _Result]) -> _Result:
        """Raises an interrupt that a finalizer has ignored at each later read, and on return."""
        try:
            return _collect_interrupts(function, self._interrupts)
        finally:
            if self._interrupts:
                interrupts, self._interrupts = self._interrupts, []
                raise interrupts[0]

    @contextmanager
    def provide_range(self, start: int, content: bytes) -> Iterator[None]:
        """Answers a read of exactly `content`, which the caller has read at `start`, locally."""
        self._provided_range = start, content
        try:
            yield
        finally:
            self._provided_range = None

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = (0, self._position, self.size)[whence] + offset
        return self._position

    def read(self, size: int = -1) -> bytes:
        if self._interrupts:
            raise self._interrupts[0]
        start, provided = self._position, self._provided_range
        end = self.size if size < 0 else min(start + size, self.size)
        if provided is not None and provided[0] == start and len(provided[1]) == size:
            content = provided[1]
        else:
            content = self.fetch_range(start, end) if start < end else b""
        self._position += len(content)
        return content

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        content = self.read(len(buffer))
        memoryview(buffer)[: len(content)] = content
        return len(content)


def _collect_interrupts(function: Callable[[], _Result], errors: list[BaseException]) -> _Result:
    """Calls `function`, and appends to `errors` what a signal handler raises within a finalizer.

    Python ignores such an exception. h5py runs a finalizer right after most calls of HDF5, and so
    whenever a signal arrives in one.
    """
    if threading.current_thread() is not threading.main_thread():
        return function()
    previous_hook = sys.unraisablehook

    def handle_exception(event: "sys.UnraisableHookArgs") -> None:
        if isinstance(event.exc_value, KeyboardInterrupt | SystemExit):
            errors.append(event.exc_value)
        else:
            previous_hook(event)

    try:
        sys.unraisablehook = handle_exception
        return function()
    finally:
        sys.unraisablehook = previous_hook


class Storage(Protocol):
    """The files of a cluster, or the parts of them that a download has."""

    def get_size(self, url: str) -> int | None:
        """Returns None for a directory, and raises `PathNotFoundError` for an absent path."""

    def list_directory(self, url: str) -> list[str]:
        """Returns the names of the children of a directory."""

    def open_file(self, url: str) -> StorageFile:
        """Opens a file for small reads."""

    async def read_many(self, reads: Sequence[Read]) -> list[bytes | None]:
        """Returns the result of each read. It is None for a slice of an absent file."""

    def iter_results(self, reads: Sequence[Read], window_bytes: int) -> IndexedResults:
        """Yields what `read_many` returns, in any order and with a buffer of `window_bytes`."""


class ClusterStorage:
    """Reads from a cluster, with one request for each version."""

    def __init__(self, client: Client) -> None:
        self.client = client

    def get_size(self, url: str) -> int | None:
        return get_cached_size(self.client, url)

    def list_directory(self, url: str) -> list[str]:
        return [entry.url.rpartition("/")[2] for entry in self.client.list_directory(url)]

    def read_range(self, url: str, start: int, end: int) -> bytes:
        return self.client.read(url, start, end)

    def try_read_range(self, url: str, start: int, end: int) -> bytes | None:
        return try_read(self.client, url, start, end)

    def try_read_many(self, reads: Sequence[Read]) -> list[bytes | None]:
        """Like `try_read_range` for each of the slices `reads`. They share their pulls."""
        operations = []
        for read in reads:
            version, path = split_url(read.url)
            native_read = build_slice_read(path, read.start, read.end)
            operations.append(self.client.binding.try_read(version, native_read))
        return wait_for_operations(operations)

    def find_digests(self, urls: Iterable[str]) -> dict[str, str]:
        """Returns the digest of each version in `urls`. A located file needs no request."""
        paths = dict(map(split_url, urls))
        operations = [self.client.binding.get_digest(*item) for item in paths.items()]
        return dict(zip(paths, wait_for_operations(operations), strict=True))

    def read_with_block(self, url: str, required: range, block: range) -> list[bytes]:
        return read_with_block(self.client, url, required, block)

    def open_file(self, url: str) -> StorageFile:
        size = self.get_size(url) or 0
        cache = SmallReadCache(_METADATA_BLOCK_BYTES, partial(self.read_range, url), size)
        cache.try_fetch = partial(self.try_read_range, url)
        cache.fetch_with_block = partial(self.read_with_block, url)
        return StorageFile(cache._fetch, size, cache.get_cached_range)

    async def read_many(self, reads: Sequence[Read]) -> list[bytes | None]:
        results: list[bytes | None] = [None] * len(reads)

        async def read_batch(version: str, batch: dict[int, NativeRead]) -> None:
            binding, values = self.client.binding, list(batch.values())
            may_be_absent = any(reads[index].patterns is None for index in batch)
            operation = (
                binding.read_many(version, values)
                if may_be_absent
                else binding.read_all(version, values, False)
            )
            for index, result in zip(batch, await run_operation(operation), strict=True):
                results[index] = _check_result(reads[index], result)

        await gather_or_cancel(read_batch(*batch) for batch in _group_reads(reads))
        return results

    def iter_results(self, reads: Sequence[Read], window_bytes: int) -> IndexedResults:
        for version, batch in _group_reads(reads):
            indexes, arguments = list(batch), (version, list(batch.values()), window_bytes)
            with closing(iter_stream(self.client.binding.stream_results(*arguments))) as blocks:
                for positions, results in blocks:
                    # A result is freed as soon as the caller has decoded it.
                    results.reverse()
                    for index in map(indexes.__getitem__, positions):
                        yield index, _check_result(reads[index], results.pop())


def list_later_versions(reads: Sequence[Read]) -> set[str]:
    """Returns the versions of all requests for `reads` but the first."""
    return {version for version, _ in _split_reads(reads)[1:]}


def _split_reads(reads: Sequence[Read]) -> list[tuple[str, list[int]]]:
    """Returns the version of each request, and the indexes of its reads."""
    batches: dict[tuple[str, int], list[int]] = defaultdict(list)
    batch_index = batch_pattern_count = 0
    for index, read in enumerate(reads):
        pattern_count = 1 if read.patterns is None else len(read.patterns)
        batch_pattern_count += pattern_count
        if batch_pattern_count > MAX_REQUEST_PATTERN_COUNT:
            batch_index, batch_pattern_count = batch_index + 1, pattern_count
        batches[split_url(read.url)[0], batch_index].append(index)
    return [(version, batch) for (version, _), batch in batches.items()]


def _group_reads(reads: Sequence[Read]) -> list[tuple[str, dict[int, NativeRead]]]:
    """Returns the version of each request, and its reads by their index."""
    return [
        (version, {index: _build_native_read(reads[index]) for index in indexes})
        for version, indexes in _split_reads(reads)
    ]


def _build_native_read(read: Read) -> NativeRead:
    _, path = split_url(read.url)
    if read.patterns is None:
        return build_slice_read(path, read.start, read.end)
    return build_pattern_read(path, read.patterns)


def _check_result(read: Read, result: bytes | Exception) -> bytes | None:
    """Returns None for a slice of an absent file, and raises any other failure."""
    if isinstance(result, bytes):
        return result
    if read.patterns is None and isinstance(result, FileNotFoundError | IsADirectoryError):
        return None
    raise result


@contextmanager
def start_reads(
    storage: Storage, reads: Sequence[Read]
) -> Iterator[BackgroundTask[list[bytes | None]]]:
    """Runs `reads` in the background, and cancels them on exit."""
    task = BackgroundTask(partial(storage.read_many, reads))
    try:
        yield task
    finally:
        task.cancel()


def execute_reads(storage: Storage, reads: Sequence[Read]) -> list[bytes | None]:
    """Returns the results of `reads`. `KeyboardInterrupt` cancels them."""
    if not reads:
        return []
    with start_reads(storage, reads) as task:
        return task.wait_for_result()

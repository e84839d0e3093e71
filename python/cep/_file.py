"""The file object of the filesystem, and its default cache."""

import itertools
from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from typing import Any

from fsspec.caching import BaseCache, MMapCache, register_cache
from fsspec.spec import AbstractBufferedFile, make_instance

from cep._arguments import split_url
from cep._xarray_patches import defer_open_errors
from cep.client import check_digest, read_with_block, try_read
from cep.errors import prevent_zarr_2_fill_values

_MAX_READ_AHEAD_BLOCK_COUNT = 16


def _fetch_required(
    fetcher: Callable[[int, int], bytes], required: range, _block: range
) -> list[bytes]:
    return [fetcher(required.start, required.stop)]


class SmallReadCache(BaseCache):
    """Serves small reads from an LRU cache of aligned blocks, and passes large reads through.

    Readers of NetCDF and HDF5 alternate between scattered metadata and whole chunks. A read-ahead
    cache transfers megabytes for each, and a plain block cache cuts a chunk into many requests.
    Only runs of consecutive blocks, as from the rows of a slice, make this one read ahead.

    `try_fetch` is like `fetcher`, but may return None instead of waiting for failed holders.
    `fetch_with_block` is like `read_with_block`.
    """

    name = "cep"

    def __init__(
        self, blocksize: int, fetcher: Callable[[int, int], bytes], size: int, maxblocks: int = 64
    ) -> None:
        if blocksize <= 0:
            raise ValueError(f"block_size is {blocksize}; expected a positive number of bytes")
        super().__init__(blocksize, fetcher, size)
        self._max_block_count = max(maxblocks, 1)
        self.try_fetch: Callable[[int, int], bytes | None] = fetcher
        self.fetch_with_block: Callable[[range, range], list[bytes]] = partial(
            _fetch_required, fetcher
        )
        # The value is None for a block of which some holder has failed.
        self._blocks: OrderedDict[int, bytes | None] = OrderedDict()
        # The consecutive blocks that the latest reads have used.
        self._run, self._previous_run_length = range(0), 0

    def _fetch(self, start: int | None, stop: int | None) -> bytes:
        start = start or 0
        stop = self.size if stop is None else min(stop, self.size)
        length = stop - start
        if length <= 0:
            return b""
        if length > self.blocksize // 2:
            content: bytes = self.fetcher(start, stop)
            return content
        index, offset = divmod(start, self.blocksize)
        if offset + length > self.blocksize:
            boundary = (index + 1) * self.blocksize
            return self._fetch(start, boundary) + self._fetch(boundary, stop)
        if (block := self._get_block(index)) is None:
            return self._fetch_near_failure(index, start, stop)
        return block[offset : offset + length]

    def get_cached_range(self, start: int, stop: int) -> bytes | None:
        """Returns a nonempty range if its blocks are cached. Any thread may call it."""
        first_index, offset = divmod(start, self.blocksize)
        blocks = [self._blocks.get(i) for i in range(first_index, (stop - 1) // self.blocksize + 1)]
        if None in blocks:
            return None
        return b"".join(filter(None, blocks))[offset : offset + stop - start]

    def _fetch_near_failure(self, index: int, start: int, stop: int) -> bytes:
        """Returns a range of the block `index`, whose other bytes may be unavailable."""
        if (content := self.try_fetch(start, stop)) is not None:
            return content
        # A result or a report for the whole block also serves the next reads of it.
        block_start = index * self.blocksize
        block = range(block_start, block_start + self.blocksize)
        content, *blocks = self.fetch_with_block(range(start, stop), block)
        self._blocks[index] = blocks[0] if blocks else None
        return content

    def _get_block(self, index: int) -> bytes | None:
        if index == self._run.stop:
            self._run = range(self._run.start, index + 1)
        elif index not in self._run:
            self._previous_run_length, self._run = len(self._run), range(index, index + 1)
        if index not in self._blocks:
            self._fetch_blocks(index, self._predict_block_count())
        self._blocks.move_to_end(index)
        return self._blocks[index]

    def _predict_block_count(self) -> int:
        """Expects a run to double in length, and a new run to be as long as the previous one."""
        count = len(self._run)
        if count == 1 and self._previous_run_length > 2:
            # The same number of bytes may touch one more block.
            count = self._previous_run_length + 1
        return min(count, _MAX_READ_AHEAD_BLOCK_COUNT, self._max_block_count)

    def _fetch_blocks(self, first_index: int, count: int) -> None:
        start = first_index * self.blocksize
        content = self.try_fetch(start, start + count * self.blocksize)
        for index in range(first_index, first_index + count):
            offset = index * self.blocksize - start
            if content is None:
                self._blocks.setdefault(index, None)
            else:
                self._blocks[index] = content[offset : offset + self.blocksize]
            self._blocks.move_to_end(index)
        while len(self._blocks) > self._max_block_count:
            self._blocks.popitem(last=False)


register_cache(SmallReadCache, clobber=True)


def _read_mapped_range(cache: MMapCache, start: int, end: int) -> bytes:
    """Replaces `MMapCache._fetch`, which also serves `blockcache::`.

    Before fsspec 2027.1 that marks blocks before it has them, so that a concurrent or repeated read
    returns zeros. In each release it turns an error behind `blockcache::` into a `TypeError`.
    """
    indexes = range(start // cache.blocksize, (end - 1) // cache.blocksize + 1)
    for is_cached, group in itertools.groupby(indexes, cache.blocks.__contains__):
        if not is_cached:
            run = list(group)
            bounds = run[0] * cache.blocksize, min((run[-1] + 1) * cache.blocksize, cache.size)
            cache.cache[slice(*bounds)] = cache.fetcher(*bounds)
            cache.blocks.update(run)
    return bytes(cache.cache[start:end])


class CepFile(AbstractBufferedFile):
    """A seekable, read-only file of the sealed version that has `digest`."""

    DEFAULT_BLOCK_SIZE = 64 * 1024
    loc: int

    def __init__(self, *arguments: object, digest: str, **options: object) -> None:
        self._digest, self._is_digest_checked = digest, True
        super().__init__(*arguments, **options)
        # fsspec would look these up for `hash`, which older xarray calls while it is unpickled.
        self.details = {"name": self.path, "type": "file", "size": self.size}
        if isinstance(self.cache, SmallReadCache):
            self.cache.try_fetch = partial(try_read, self.fs.client, self.path)
            self.cache.fetch_with_block = partial(read_with_block, self.fs.client, self.path)

    def _check_digest(self) -> None:
        """Binds the client to the digest of a file that another process may have opened."""
        if not self._is_digest_checked:
            version, name = split_url(self.path)
            digest = self.fs.client.binding.get_digest(version, name).wait()
            check_digest(version, digest, self._digest)
            self._is_digest_checked = True

    def read(self, length: int | None = -1) -> bytes:
        """Returns up to `length` bytes, or all bytes up to the end of the file."""
        # The inherited method formats a log message, which takes longer than a cached read.
        if self.cache is None:
            raise ValueError("I/O operation on closed file.")
        start = self.loc
        end = self.size if length is None or length < 0 else min(start + int(length), self.size)
        if start >= end:
            return b""
        with prevent_zarr_2_fill_values():
            self._check_digest()
            if isinstance(self.cache, MMapCache):
                content = _read_mapped_range(self.cache, start, end)
            else:
                content = self.cache._fetch(start, end)
        self.loc = start + len(content)
        return content

    def __reduce__(self) -> tuple[Any, ...]:
        # The inherited method opens the file again, which fails without a cluster.
        cache_type = SmallReadCache.name if self.cache is None else self.cache.name
        options = {"block_size": self.blocksize, "cache_type": cache_type, "size": self.size}
        options["digest"] = self._digest
        return make_instance, (type(self), (self.fs, self.path), options), {"loc": self.loc}

    def __setstate__(self, state: dict[str, int]) -> None:
        self.loc, self._is_digest_checked = state["loc"], False
        defer_open_errors()

    def _fetch_range(self, start: int, end: int) -> bytes:
        self._check_digest()
        content: bytes = self.fs.client.read(self.path, start, end)
        return content

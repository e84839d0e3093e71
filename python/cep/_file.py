"""The file object of the filesystem, and its default cache."""

import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from fsspec.caching import BaseCache, register_cache
from fsspec.spec import AbstractBufferedFile


class SmallReadCache(BaseCache):
    """Serves small reads from an LRU cache of aligned blocks, and passes large reads through.

    Readers of NetCDF and HDF5 alternate between scattered metadata and whole chunks. A read-ahead
    cache transfers megabytes for each, and a plain block cache cuts a chunk into many requests.
    """

    name = "cep"

    def __init__(
        self, blocksize: int, fetcher: Callable[[int, int], bytes], size: int, maxblocks: int = 64
    ) -> None:
        if blocksize <= 0:
            raise ValueError(f"block_size is {blocksize}; expected a positive number of bytes")
        super().__init__(blocksize, fetcher, size)
        self._get_block = functools.lru_cache(maxblocks)(
            lambda index: fetcher(index * blocksize, (index + 1) * blocksize)
        )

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
        content = self._get_block(index)[offset : offset + length]
        if len(content) < length:
            content += self._get_block(index + 1)[: length - len(content)]
        return content


register_cache(SmallReadCache, clobber=True)


class CepFile(AbstractBufferedFile):
    """A seekable, read-only file of a sealed version."""

    DEFAULT_BLOCK_SIZE = 64 * 1024
    loc: int
    _provided_range: tuple[int, bytes] | None = None

    @contextmanager
    def provide_range(self, start: int, content: bytes) -> Iterator[None]:
        """Answers a read of exactly `content`, which the caller has read at `start`, locally."""
        self._provided_range = start, content
        try:
            yield
        finally:
            self._provided_range = None

    def read(self, length: int | None = -1) -> bytes:
        """Returns up to `length` bytes, or all bytes up to the end of the file."""
        if self._provided_range is not None:
            start, content = self._provided_range
            if (start, len(content)) == (self.loc, length):
                self.loc += len(content)
                return content
        fetched: bytes = super().read(length)
        return fetched

    def _fetch_range(self, start: int, end: int) -> bytes:
        content: bytes = self.fs.cat_file(self.path, start, end)
        return content

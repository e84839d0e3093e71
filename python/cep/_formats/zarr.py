"""Zarr: the selected chunks are read in one batch, and zarr decodes them from memory.

A sharded array takes two batches: the indexes of its shards, and then their inner chunks. zarr
reads whatever it needs beyond these itself, so the batches cannot change the result.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple, TypeAlias, TypeGuard

import numpy as np
import xarray as xr
import zarr
from numpy.typing import NDArray
from zarr.abc.store import ByteRequest, RangeByteRequest, SuffixByteRequest
from zarr.codecs import ShardingCodec
from zarr.core.buffer import Buffer, BufferPrototype
from zarr.core.metadata import ArrayV3Metadata
from zarr.storage import FsspecStore

from cep._formats import Selections
from cep._formats.chunks import ChunkSelection, split_by_chunk
from cep._strided import Indexes, split_into_runs
from cep.filesystem import CepFileSystem

# A shard's index has an offset and a length for each inner chunk, and by default a checksum.
_INDEX_ENTRY = np.dtype(("<u8", 2))
_INDEX_CHECKSUM_BYTES = 4
_ABSENT_OFFSET = 2**64 - 1

_Range: TypeAlias = tuple[str, int | None, int | None]
"""A key, and the bounds of a slice of its content."""


class _Shard(NamedTuple):
    """A shard, and the positions of its selected inner chunks in its index."""

    key: str
    positions: list[int]

    def locate_chunks(self, index: bytes) -> list[_Range]:
        entries = np.frombuffer(index, _INDEX_ENTRY, len(index) // _INDEX_ENTRY.itemsize)
        return [
            (self.key, offset, offset + length)
            for offset, length in entries[self.positions].tolist()
            if offset != _ABSENT_OFFSET
        ]


class _PrefetchingStore(FsspecStore):
    """A store that answers from `prefetched` first: each range's content, or that it is absent."""

    def __init__(self, filesystem: CepFileSystem, path: str) -> None:
        options = {**filesystem.storage_options, "asynchronous": True}
        # One client serves both filesystems, so that they share connections and locations.
        asynchronous = CepFileSystem(**options, skip_instance_cache=True)
        asynchronous.client = filesystem.client
        super().__init__(asynchronous, read_only=True, path=path)
        self._filesystem = filesystem
        self.prefetched: dict[_Range, bytes | OSError] = {}

    def prefetch_ranges(self, ranges: list[_Range]) -> None:
        paths = [f"{self.path}/{key}" for key, _, _ in ranges]
        starts, ends = [start for _, start, _ in ranges], [end for _, _, end in ranges]
        results = self._filesystem.cat_ranges(paths, starts, ends, on_error="return")
        for result in results:
            if isinstance(result, OSError) and not isinstance(result, FileNotFoundError):
                raise result
        self.prefetched.update(zip(ranges, results, strict=True))

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        match byte_range:
            case None:
                result = self.prefetched.pop((key, None, None), None)
            case RangeByteRequest(start, end):
                result = self.prefetched.pop((key, start, end), None)
            case SuffixByteRequest(length):
                result = self.prefetched.pop((key, -length, None), None)
            case _:
                result = None
        if result is None:
            return await super().get(key, prototype, byte_range)
        return prototype.buffer.from_bytes(result) if isinstance(result, bytes) else None


class _ZarrSource:
    def __init__(self, filesystem: CepFileSystem, url: str) -> None:
        self._filesystem = filesystem
        self._store = _PrefetchingStore(filesystem, filesystem._strip_protocol(url))
        self._group = zarr.open_group(self._store, mode="r")
        # Without `consolidated`, xarray would warn about a store that has no such metadata.
        is_consolidated = self._group.metadata.consolidated_metadata is not None
        self.dataset: xr.Dataset = xr.open_zarr(
            self._store,
            chunks=None,
            decode_cf=False,
            consolidated=is_consolidated,
            zarr_format=self._group.metadata.zarr_format,
        )

    def read_variables(self, selections: Selections) -> dict[str, NDArray[Any]]:
        arrays = {name: array for name in selections if _is_numeric(array := self._group[name])}
        self._store.prefetched.clear()
        first_ranges: list[_Range] = []
        shards: dict[_Range, _Shard] = {}
        for name, array in arrays.items():
            if array.shards is None:
                chunks = split_by_chunk(selections[name], array.chunks)
                first_ranges += ((_get_key(array, chunk), None, None) for chunk in chunks)
            else:
                shards.update(_find_shards(array, array.shards, selections[name]))
        self._store.prefetch_ranges([*first_ranges, *shards])
        self._store.prefetch_ranges(
            [
                chunk_range
                for index_range, shard in shards.items()
                if isinstance(index := self._store.prefetched[index_range], bytes)
                for chunk_range in shard.locate_chunks(index)
            ]
        )
        return {
            name: np.asarray(array.oindex[tuple(map(_convert_indexes, selections[name]))])
            for name, array in arrays.items()
        }


@contextmanager
def open_zarr(filesystem: CepFileSystem, url: str) -> Iterator[_ZarrSource]:
    """Opens a group in format 2 or 3."""
    source = _ZarrSource(filesystem, url)
    with source.dataset:
        yield source


def _get_key(array: "zarr.Array[Any]", chunk: ChunkSelection) -> str:
    return f"{array.path}/{array.metadata.encode_chunk_key(chunk.grid_index)}"


def _find_shards(
    array: "zarr.Array[Any]", shard_shape: Sequence[int], axes: Sequence[Indexes]
) -> Iterator[tuple[_Range, _Shard]]:
    """Yields each partly selected shard with the range of its index, if that has the default form.

    zarr reads a fully selected shard with one request anyway.
    """
    codec = array.metadata.codecs[0] if isinstance(array.metadata, ArrayV3Metadata) else None
    if codec != ShardingCodec(chunk_shape=array.chunks, codecs=getattr(codec, "codecs", ())):
        return
    grid_shape = [shard // chunk for shard, chunk in zip(shard_shape, array.chunks, strict=True)]
    chunk_count = math.prod(grid_shape)
    index_bytes = chunk_count * _INDEX_ENTRY.itemsize + _INDEX_CHECKSUM_BYTES
    for shard in split_by_chunk(axes, shard_shape):
        positions = [
            int(np.ravel_multi_index(chunk.grid_index, grid_shape))
            for chunk in split_by_chunk(shard.local_indexes, array.chunks)
        ]
        if len(positions) < chunk_count:
            key = _get_key(array, shard)
            yield (key, -index_bytes, None), _Shard(key, positions)


def _is_numeric(node: object) -> TypeGuard["zarr.Array[Any]"]:
    return isinstance(node, zarr.Array) and node.dtype.kind in "iuf" and node.ndim > 0


def _convert_indexes(indexes: Indexes) -> slice | NDArray[np.intp]:
    """Returns a slice where possible, which zarr applies much faster than an array."""
    first_run, *other_runs = split_into_runs(indexes)
    if other_runs:
        return np.asarray(indexes)
    return slice(first_run.start, first_run.stop, first_run.step)

"""Zarr: the selected chunks are read in one batch, and zarr decodes them from memory.

For a sharded array, zarr itself reads each shard's index and then the inner chunks.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, TypeGuard

import numpy as np
import xarray as xr
import zarr
from numpy.typing import NDArray
from zarr.abc.store import ByteRequest
from zarr.core.buffer import Buffer, BufferPrototype
from zarr.storage import FsspecStore

from cep._arguments import get_value
from cep._formats import Selections
from cep._formats.chunks import split_by_chunk
from cep._strided import Indexes, split_into_runs
from cep.filesystem import CepFileSystem


class _PrefetchingStore(FsspecStore):
    """A store that answers from `prefetched` first: each key's content or exception."""

    def __init__(self, filesystem: CepFileSystem, path: str) -> None:
        options = {**filesystem.storage_options, "asynchronous": True}
        # One client serves both filesystems, so that they share connections and locations.
        asynchronous = CepFileSystem(**options, skip_instance_cache=True)
        asynchronous.client = filesystem.client
        super().__init__(asynchronous, read_only=True, path=path)
        self.prefetched: dict[str, bytes | OSError] = {}

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        if byte_range is not None or key not in self.prefetched:
            return await super().get(key, prototype, byte_range)
        result = self.prefetched.pop(key)
        if isinstance(result, FileNotFoundError):
            return None
        return prototype.buffer.from_bytes(get_value(result))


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
        keys = [
            f"{array.path}/{array.metadata.encode_chunk_key(chunk.grid_index)}"
            for name, array in arrays.items()
            if array.shards is None
            for chunk in split_by_chunk(selections[name], array.chunks)
        ]
        paths = [f"{self._store.path}/{key}" for key in keys]
        results = self._filesystem.cat_ranges(paths, None, None, on_error="return")
        self._store.prefetched = dict(zip(keys, results, strict=True))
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


def _is_numeric(node: object) -> TypeGuard["zarr.Array[Any]"]:
    return isinstance(node, zarr.Array) and node.dtype.kind in "iuf" and node.ndim > 0


def _convert_indexes(indexes: Indexes) -> slice | NDArray[np.intp]:
    """Returns a slice where possible, which zarr applies much faster than an array."""
    first_run, *other_runs = split_into_runs(indexes)
    if other_runs:
        return np.asarray(indexes)
    return slice(first_run.start, first_run.stop, first_run.step)

"""The arrays through which xarray and dask load parts of a variable on demand."""

import itertools
import math
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from cep._indexes import Indexes, convert_to_array, convert_to_indexer, expand_key, split_key
from cep._points import PointSelection
from cep._tiles import TiledArray, load_arrays


class SelectedArray(BackendArray):
    """The outer selection `key` of `array`. It can be pickled, and threads may share it."""

    def __init__(self, array: TiledArray, key: Sequence[Indexes | int]) -> None:
        self._array, self._key = array, key
        self.shape, self.dtype = tuple(split_key(key)[1]), array.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        if not isinstance(key, indexing.VectorizedIndexer):
            return self._array.load_values(self._compose_key(expand_key(key.tuple, self.shape)))
        arrays = indexing._arrayize_vectorized_indexer(key, self.shape).tuple
        axis_count = max((item.ndim for item in arrays), default=0)
        items = [np.array(item, np.intp, ndmin=axis_count) for item in self._compose_key(arrays)]
        selection = PointSelection(self._array, items)
        return selection.assemble_values(load_arrays(self._array.files.storage, selection.requests))

    def get_identity(self) -> tuple[object, ...]:
        """Returns the files, the variable and the indexes, which determine the values."""
        return self._array.files, self._array.name, self._key

    def _compose_key(self, positions: Sequence[Indexes | int]) -> list[Indexes | int]:
        items = iter(positions)
        return [i if isinstance(i, int) else _select_indexes(i, next(items)) for i in self._key]

    def find_preferred_chunks(
        self, dimensions: Sequence[Hashable], stored: dict[Hashable, int]
    ) -> dict[Hashable, tuple[int, ...]]:
        """Divides each dimension between files, and between chunks of the `stored` lengths."""
        array, chunks = self._array, {}
        has_chunks = math.prod(array.chunk_shape) > 1
        axes = [(axis, item) for axis, item in enumerate(self._key) if not isinstance(item, int)]
        for dimension, (axis, indexes) in zip(dimensions, axes, strict=True):
            length = stored.get(dimension, array.chunk_shape[axis] if has_chunks else None)
            cells = array.tiles.find_cells(axis, convert_to_array(indexes), length)
            edges = [0, *(np.flatnonzero(np.diff(cells)) + 1).tolist(), len(indexes)]
            chunks[dimension] = tuple(stop - start for start, stop in itertools.pairwise(edges))
        return chunks


class LazyArray(indexing.LazilyIndexedArray):
    """xarray's class returns a whole axis for a reversed slice that starts before it."""

    __slots__ = ()

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:  # noqa: ANN401
        items = (
            slice(0, 0) if isinstance(item, slice) and not range(length)[item] else item
            for item, length in zip(new_key.tuple, self.shape, strict=False)
        )
        return super()._updated_key(type(new_key)(tuple(items)))


def wrap_array(array: TiledArray) -> LazyArray:
    """Returns all of `array` as the data of an `xarray.Variable`."""
    return LazyArray(SelectedArray(array, [*map(range, array.shape)]))


def _select_indexes(indexes: Indexes, positions: Indexes | int) -> Indexes | int:
    if isinstance(positions, int):
        return int(indexes[positions])
    indexer = convert_to_indexer(positions)
    if isinstance(indexer, slice) or not isinstance(indexes, range):
        return indexes[indexer]
    return np.asarray(indexes.start + indexer % max(len(indexes), 1) * indexes.step)

"""Loads a pointwise selection as outer selections that have no further chunk or element."""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cep._indexes import Indexes
from cep._tiles import ArrayRequest, TiledArray, check_result_size


class PointSelection:
    """`array[key]` as numpy defines it, where all items of `key` have the same number of axes."""

    def __init__(self, array: TiledArray, key: Sequence[NDArray[np.intp]]) -> None:
        self._dtype, self._shape = array.dtype, np.broadcast_shapes(*(item.shape for item in key))
        check_result_size(math.prod(self._shape) * array.dtype.itemsize)
        self.requests: list[ArrayRequest] = []
        if 0 in self._shape:
            return
        # An axis whose indexes vary together with those of another one has a coordinate of points.
        varying = np.array([item.shape for item in key]).reshape(len(key), len(self._shape)) > 1
        self._axes = np.flatnonzero((varying & (varying.sum(0) > 1)).any(1)).tolist()
        point_shape = np.broadcast_shapes(*(key[axis].shape for axis in self._axes))
        points = np.array([np.broadcast_to(key[axis], point_shape).ravel() for axis in self._axes])
        self._final_key = [np.arange(math.prod(point_shape)).reshape(point_shape)]
        outer_key: dict[int, Indexes] = {}
        for axis, item in enumerate(key):
            if axis not in self._axes:
                outer_key[axis], positions = np.unique(item, return_inverse=True)
                self._final_key.append(positions.reshape(item.shape))
        self._table_shape = math.prod(point_shape), *map(len, outer_key.values())
        # The points of each request, and their positions on each of its axes of points.
        self._groups: list[tuple[NDArray[np.intp], tuple[NDArray[np.intp], ...]]] = []
        for group in _group_points(array, self._axes, points):
            pairs = [_find_unique(row[group]) for row in points]
            indexes = outer_key | {a: pair[0] for a, pair in zip(self._axes, pairs, strict=True)}
            self.requests.append((array, [indexes[axis] for axis in range(len(key))]))
            self._groups.append((group, tuple(pair[1] for pair in pairs)))

    def assemble_values(self, results: Sequence[NDArray[Any]]) -> NDArray[Any]:
        """Returns the selection, given the result of each of `requests`."""
        if not self.requests:
            return np.empty(self._shape, self._dtype)
        table = np.empty(self._table_shape, np.result_type(*{values.dtype for values in results}))
        for (group, positions), values in zip(self._groups, results, strict=True):
            table[group] = np.moveaxis(values, self._axes, range(len(self._axes)))[positions]
        key: Any = (*self._final_key, ...)
        return np.reshape(table[key], self._shape)


def _find_unique(indexes: NDArray[np.intp]) -> tuple[Indexes, NDArray[np.intp]]:
    if len(indexes) == 1:
        return range(int(indexes[0]), int(indexes[0]) + 1), np.zeros(1, np.intp)
    return np.unique(indexes, return_inverse=True)


def _group_points(
    array: TiledArray, axes: Sequence[int], points: NDArray[np.intp]
) -> Iterator[NDArray[np.intp]]:
    """Yields the columns of `points` for each request. Their rows are the indexes on `axes`."""
    if not axes:
        yield np.zeros(1, np.intp)
        return
    has_chunks = math.prod(array.chunk_shape) > 1
    cells = [
        array.tiles.find_cells(axis, row, array.chunk_shape[axis] if has_chunks else None)
        for axis, row in zip(axes, points, strict=True)
    ]
    groups = _split_by_keys(np.arange(points.shape[1]), np.array(cells))
    while groups:
        group = groups.pop()
        counts = (
            [1] if has_chunks or len(group) == 1 else [len(np.unique(r[group])) for r in points]
        )
        if math.prod(counts) <= len(group):
            yield group
        else:
            row = next(row for row, count in zip(points, counts, strict=True) if count > 1)
            groups += _split_by_keys(group, row[None, group])


def _split_by_keys(items: NDArray[np.intp], keys: NDArray[np.intp]) -> list[NDArray[np.intp]]:
    """Groups `items` by their columns of `keys`."""
    order = np.lexsort(keys)
    return np.split(items[order], np.flatnonzero(np.diff(keys[:, order]).any(0)) + 1)

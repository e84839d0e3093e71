"""Selections of an array as one set of indexes per axis, and their division into chunks."""

import itertools
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

Indexes: TypeAlias = range | NDArray[np.intp]
"""The selected indexes of one axis. Unless stated otherwise, they ascend without repetition."""


class ChunkSelection(NamedTuple):
    """The part of a selection that lies in one chunk. Each field has one item per axis."""

    grid_index: tuple[int, ...]
    local_indexes: tuple[Indexes, ...]
    destination: tuple[slice, ...]


def convert_to_array(indexes: Indexes) -> NDArray[np.intp]:
    """Is faster than `numpy.asarray`, which iterates over a range."""
    if isinstance(indexes, range):
        return np.arange(indexes.start, indexes.stop, indexes.step)
    return indexes


def convert_to_indexer(indexes: Indexes) -> slice | NDArray[np.intp]:
    """Returns a slice for a range, which numpy, xarray and zarr apply faster than an array."""
    if not isinstance(indexes, range):
        return indexes
    if not indexes:
        return slice(0, 0)
    return slice(indexes.start, indexes.stop if indexes.stop >= 0 else None, indexes.step)


def expand_key(key: Sequence[Any], shape: Sequence[int]) -> list[Indexes | int]:
    """Converts the slices and negative indexes in an outer `key` of xarray."""
    return [
        item % max(length, 1) if isinstance(item, np.ndarray) else range(length)[item]
        for item, length in zip(key, shape, strict=True)
    ]


def split_key(key: Sequence[Indexes | int]) -> tuple[list[Indexes], list[int]]:
    """Returns the indexes on each axis, and the shape without the axes that an integer drops."""
    axes = [range(item, item + 1) if isinstance(item, int) else item for item in key]
    return axes, [len(item) for item in key if not isinstance(item, int)]


def build_outer_indexer(axes: Sequence[Indexes]) -> tuple[Any, ...]:
    """Returns the numpy index of the outer product of `axes`, which may be in any order."""
    if sum(not isinstance(indexes, range) for indexes in axes) > 1:
        return np.ix_(*map(convert_to_array, axes))
    return (*map(convert_to_indexer, axes), ...)


def compress_indexes(indexes: Indexes) -> Indexes:
    """Returns `indexes`, which may be in any order, as a range if they are evenly spaced."""
    if isinstance(indexes, range):
        return indexes
    if len(indexes) == 0:
        return range(0)
    step = int(indexes[1] - indexes[0]) if len(indexes) > 1 else 1
    if step == 0 or np.any(np.diff(indexes) != step):
        return indexes
    return range(int(indexes[0]), int(indexes[-1]) + step, step)


def shift_indexes(indexes: Indexes, offset: int) -> Indexes:
    """Adds `offset` to each index."""
    if isinstance(indexes, range):
        return range(indexes.start + offset, indexes.stop + offset, indexes.step)
    return indexes + offset


def split_into_runs(indexes: Indexes) -> list[range]:
    """Splits `indexes` into arithmetic progressions."""
    if isinstance(indexes, range):
        return [indexes] if indexes else []
    runs: list[range] = []
    for index in indexes.tolist():
        last = runs[-1] if runs else range(0)
        if len(last) == 1:
            runs[-1] = range(last.start, index + 1, index - last.start)
        elif last and index == last[-1] + last.step:
            runs[-1] = range(last.start, index + 1, last.step)
        else:
            runs.append(range(index, index + 1))
    return runs


def find_chunk_starts(indexes: Indexes, chunk_length: int) -> Sequence[int]:
    """Returns the position in `indexes`, which is not empty, of the first index of each chunk."""
    starts: NDArray[np.intp]
    if not isinstance(indexes, range):
        starts = np.flatnonzero(np.diff(indexes // chunk_length, prepend=-1))
    elif indexes.step >= chunk_length:
        return range(len(indexes))
    else:
        origins = np.arange(indexes[0] - indexes[0] % chunk_length, indexes[-1] + 1, chunk_length)
        starts = np.maximum(-((indexes[0] - origins) // indexes.step), 0)
    positions: list[int] = starts.tolist()
    return positions


def split_by_chunk(axes: Sequence[Indexes], chunk_shape: Sequence[int]) -> Iterator[ChunkSelection]:
    """Yields the part of the outer product of `axes` in each chunk that has any."""
    parts_by_axis = [_split_axis(*axis) for axis in zip(axes, chunk_shape, strict=True)]
    for parts in itertools.product(*parts_by_axis):
        yield ChunkSelection(
            tuple(part[0] for part in parts),
            tuple(part[1] for part in parts),
            tuple(part[2] for part in parts),
        )


def _split_axis(indexes: Indexes, chunk_length: int) -> list[tuple[int, Indexes, slice]]:
    if len(indexes) == 0:
        return []
    parts = []
    for start, end in itertools.pairwise([*find_chunk_starts(indexes, chunk_length), len(indexes)]):
        grid_index = int(indexes[start]) // chunk_length
        local_indexes = shift_indexes(indexes[start:end], -grid_index * chunk_length)
        parts.append((grid_index, local_indexes, slice(start, end)))
    return parts

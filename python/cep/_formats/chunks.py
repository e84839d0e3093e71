"""Maps a selection to the chunks of a regular grid that contain it."""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cep._strided import Indexes


class ChunkSelection(NamedTuple):
    """The part of a selection that lies in one chunk. Each field has one item per axis."""

    grid_index: tuple[int, ...]
    local_indexes: tuple[NDArray[np.intp], ...]
    destination: tuple[slice, ...]


def split_by_chunk(axes: Sequence[Indexes], chunk_shape: Sequence[int]) -> Iterator[ChunkSelection]:
    """Yields the part of the outer product of `axes` in each chunk that has any."""
    parts_by_axis = [_split_axis(*axis) for axis in zip(axes, chunk_shape, strict=True)]
    for parts in itertools.product(*parts_by_axis):
        yield ChunkSelection(
            tuple(part[0] for part in parts),
            tuple(part[1] for part in parts),
            tuple(part[2] for part in parts),
        )


def _split_axis(indexes: Indexes, chunk_length: int) -> list[tuple[int, NDArray[np.intp], slice]]:
    grid_indexes, local_indexes = np.divmod(np.asarray(indexes), chunk_length)
    starts = np.flatnonzero(np.diff(grid_indexes, prepend=-1)).tolist()
    return [
        (int(grid_indexes[start]), local_indexes[start:end], slice(start, end))
        for start, end in itertools.pairwise([*starts, len(indexes)])
    ]

"""Where each file of a variable lies in it. A search takes no Python step for each file."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cep._fork import CachedProperty
from cep._indexes import Indexes, convert_to_array


@dataclass(eq=False, repr=False)
class TileTable:
    """One row for each file. Variables with the same files and dimensions share a table."""

    file_indexes: NDArray[np.intp]
    bounds: NDArray[np.intp]
    """For each row, the `origin`, and the starts and stops of the `extent` of its `Tile`."""

    def __getstate__(self) -> dict[str, object]:
        return {"file_indexes": self.file_indexes, "bounds": self.bounds}

    def select_rows(self, rows: NDArray[np.intp]) -> "TileTable":
        return TileTable(self.file_indexes[rows], self.bounds[rows])

    def find_rows(self, axes: Sequence[Indexes]) -> NDArray[np.intp]:
        """Returns the rows that have an element of the outer product of `axes`."""
        rows = np.arange(len(self.file_indexes))
        bounds = self.bounds
        for axis, indexes in enumerate(axes):
            starts, stops = bounds[:, 1, axis], bounds[:, 2, axis]
            if isinstance(indexes, range) and indexes.step == 1:
                is_selected = np.maximum(starts, indexes.start) < np.minimum(stops, indexes.stop)
            else:
                values = convert_to_array(indexes)
                is_selected = np.searchsorted(values, starts) < np.searchsorted(values, stops)
            if not is_selected.all():
                rows, bounds = rows[is_selected], bounds[is_selected]
        return rows

    @CachedProperty
    def extent_indexes(self) -> NDArray[np.intp]:
        """For each row, a number below the row count that only rows of the same extent share."""
        numbers: dict[bytes, int] = {}
        keys = (bounds[1:].tobytes() for bounds in self.bounds)
        return np.array([numbers.setdefault(key, len(numbers)) for key in keys], np.intp)

    def find_cells(
        self, axis: int, indexes: NDArray[np.intp], chunk_length: int | None
    ) -> NDArray[np.intp]:
        """Numbers `indexes` so that equal numbers are in the same tiles, and in the same chunk."""
        origins, starts, stops = self.bounds[:, :, axis].T
        edges = np.unique(np.concatenate([[0], starts, stops]))
        positions = np.searchsorted(edges, indexes, "right") - 1
        if chunk_length is None:
            return positions
        # Each interval between edges has the chunks of the last tile that starts at or before it.
        edge_origins = np.zeros(len(edges), np.intp)
        edge_origins[np.searchsorted(edges, starts)] = origins
        offsets = (indexes - np.maximum.accumulate(edge_origins)[positions]) % chunk_length
        return np.asarray(np.maximum(indexes - offsets, edges[positions]))

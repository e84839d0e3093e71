"""Finds the position of each file of a dataset along `concat_dim`."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Hashable, Sequence
from typing import NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._files import FileSchema, OpenFile
from cep.errors import InvalidRequestError

# NEMO and XIOS describe the subdomain of a rank in global attributes, with the x axis first.
SUBDOMAIN_PREFIX = "DOMAIN_"


class Placement(NamedTuple):
    """The index of a file's first element along a dimension, and the indexes that it supplies."""

    origin: int
    extent: range


class File(NamedTuple):
    """`number` is its index in the dataset's `FileSet`."""

    number: int
    url: str
    schema: FileSchema
    source: OpenFile
    placements: dict[Hashable, Placement]
    """The dimensions of which the file may have only a part."""


def place_files(
    files: list[File], dimension: str, may_share: bool, stored_format: int | None
) -> tuple[list[File], int]:
    """Places `files` along `dimension`, after they have been placed along all others.

    Returns the files that have or get `dimension`, and its length. If files `may_share` an index,
    each takes the lowest position that follows the earlier files with other values for its
    elements. That is only a proposal, which `_shared_indexes` has to confirm.
    """
    files = [file for file in files if dimension in file.schema.sizes] or files
    lengths = [file.schema.sizes.get(dimension, 1) for file in files]
    label_count, excluded = _count_labels(files, dimension), []
    if not may_share or label_count == sum(lengths):
        stops = itertools.accumulate(lengths)
        extents = [range(stop - length, stop) for stop, length in zip(stops, lengths, strict=True)]
    else:
        order = _Order(files, dimension, compares_copies=stored_format != 1)
        extents = order.extents
        if stored_format == 2 and label_count != max(extent.stop for extent in extents):
            excluded = order.list_movable_files()
    for file, extent in zip(files, extents, strict=True):
        file.placements[dimension] = Placement(extent.start, extent)
    # A download of format 2 has no bytes of these files.
    for index in excluded:
        files[index].placements[dimension] = Placement(0, range(0))
    return files, max(extent.stop for extent in extents)


class _Order:
    """The lowest possible `extents` of `files` along `dimension`.

    A *series* is the files with the same variables and the same extents along the other dimensions.
    """

    def __init__(self, files: list[File], dimension: str, compares_copies: bool) -> None:
        self._files, self._dimension = files, dimension
        series_by_key: dict[Hashable, int] = {}
        self._series = []
        for file in files:
            key = (frozenset(file.placements.items()), list_stacked_names(file, dimension))
            self._series.append(series_by_key.setdefault(key, len(series_by_key)))
        representatives = list(dict(zip(self._series, files, strict=True)).values())
        self._nested, self._overlapping = _relate_series(representatives, dimension)
        if not compares_copies:
            self._overlapping.clear()
        # The indexes of the placed files of each series.
        self._members: dict[int, list[int]] = defaultdict(list)
        # The files of overlapping series that follow a file.
        self._successors: dict[int, list[int]] = defaultdict(list)
        # The series whose position an agreement with an earlier file has confirmed.
        self._aligned: set[int] = set()
        self.extents: list[range] = []
        for index in range(len(files)):
            self._place_file(index)

    def _place_file(self, index: int) -> None:
        series, length = (
            self._series[index],
            self._files[index].schema.sizes.get(self._dimension, 1),
        )
        last_members = (
            member for other in self._nested[series] for member in self._members[other][-1:]
        )
        start = max((self.extents[member].stop for member in last_members), default=0)
        overlapping = list(self._overlapping[series])
        while (next_start := self._find_next_start(index, range(start, start + length))) > start:
            start = next_start
        for other in overlapping:
            if count := self._count_members_before(other, start):
                self._successors[self._members[other][count - 1]].append(index)
        self.extents.append(range(start, start + length))
        self._members[series].append(index)

    def _count_members_before(self, series: int, start: int) -> int:
        return bisect.bisect(self._members[series], start, key=lambda i: self.extents[i].stop)

    def _find_next_start(self, index: int, extent: range) -> int:
        """Returns the start of `extent` if file `index` fits there, or else the next to try."""
        series, agreeing, later_starts = self._series[index], [], []
        for other in sorted(self._overlapping[series]):
            position = self._count_members_before(other, extent.start)
            for member in self._members[other][position : position + 1]:
                occupied = self.extents[member]
                pair = self._move_file(index, extent), self._move_file(member, occupied)
                if occupied.start >= extent.stop:
                    later_starts.append(occupied.start)
                elif _are_copies_equal(*pair, self._dimension):
                    agreeing.append(other)
                elif member < max(self._members[series][-1:], default=0):
                    raise InvalidRequestError(
                        f"the order of {pair[0].url} and {pair[1].url} along {self._dimension!r} "
                        "is ambiguous; name the variables that are constant in drop_variables, or "
                        "pass share_index=False"
                    )
                else:
                    return occupied.stop
        # Series that agree once, such as in a halo, are compared again only by their reads.
        for other in agreeing:
            self._overlapping[series].remove(other)
            self._overlapping[other].remove(series)
            self._aligned.add(series)
        # Without an agreement, nothing shows that the file precedes an earlier one.
        return extent.start if series in self._aligned else min(later_starts, default=extent.start)

    def _move_file(self, index: int, extent: range) -> File:
        file = self._files[index]
        placement = Placement(extent.start, extent)
        return file._replace(placements=file.placements | {self._dimension: placement})

    def list_movable_files(self) -> list[int]:
        """Returns the indexes of the files that would also fit a higher position."""
        starts, length = [0] * len(self._files), max(extent.stop for extent in self.extents)
        series_starts: dict[int, int] = defaultdict(lambda: length)
        for index, series in reversed(list(enumerate(self._series))):
            limits = [series_starts[other] for other in self._nested[series]]
            limits += [starts[other] for other in self._successors[index]]
            starts[index] = series_starts[series] = min(limits) - len(self.extents[index])
        return [index for index, start in enumerate(starts) if start != self.extents[index].start]


def _count_labels(files: list[File], dimension: str) -> int | None:
    """Returns the number of distinct values of the coordinate, or None if a file lacks it."""
    if any(dimension not in file.schema.variables for file in files):
        return None
    return len(
        {label for file in files for label in file.source.get_variable(dimension).values.flat}
    )


def list_stacked_names(file: File, dimension: str) -> frozenset[Hashable]:
    """Returns the data variables that have or get `dimension`, except the bounds of coordinates."""
    variables = file.schema.variables
    bounds = {str(variable.attrs.get("bounds")) for variable in variables.values()}
    return frozenset(
        name
        for name in file.schema.data_vars.keys() - bounds
        if dimension in variables[name].dims or dimension not in file.schema.sizes
    )


def _build_extent_bounds(
    files: Sequence[File],
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Returns the starts and the stops of each file along the placed dimensions."""
    names = list({name for file in files for name in file.placements})
    unplaced = Placement(0, range(np.iinfo(np.int64).max))
    extents = [[file.placements.get(name, unplaced).extent for name in names] for file in files]
    starts = np.array([[extent.start for extent in row] for row in extents], np.int64)
    stops = np.array([[extent.stop for extent in row] for row in extents], np.int64)
    return starts, stops


def _relate_series(
    files: Sequence[File], dimension: str
) -> tuple[dict[int, set[int]], dict[int, set[int]]]:
    """Returns two relations between the indexes of `files`, each of which stands for a series.

    The first has those with the same variables and nested extents, which never share an index of
    `dimension`. The second has the others with a common element, which do if their values agree.
    """
    starts, stops = _build_extent_bounds(files)
    names = [list_stacked_names(file, dimension) for file in files]
    nested, overlapping = defaultdict[int, set[int]](set), defaultdict[int, set[int]](set)
    for index in range(len(files)):
        overlaps = (np.minimum(stops, stops[index]) - np.maximum(starts, starts[index])).clip(0)
        is_nested = (overlaps == np.minimum(stops - starts, stops[index] - starts[index])).all(1)
        for other in np.flatnonzero(is_nested | overlaps.all(1)).tolist():
            if is_nested[other] and names[index] == names[other]:
                nested[index].add(other)
            elif names[index] & names[other]:
                overlapping[index].add(other)
    return nested, overlapping


def _are_copies_equal(left: File, right: File, dimension: str) -> bool:
    """Returns whether two files agree on their common elements along `dimension`."""
    pair = (left, right)
    keys: list[dict[Hashable, slice]] = [{}, {}]
    for name in left.placements.keys() & right.placements.keys():
        placements = [file.placements[name] for file in pair]
        start = max(placement.extent.start for placement in placements)
        stop = max(start, min(placement.extent.stop for placement in placements))
        for key, (origin, _) in zip(keys, placements, strict=True):
            key[name] = slice(start - origin, stop - origin)
    left_names, right_names = (list_stacked_names(file, dimension) for file in pair)
    names = left_names & right_names
    coordinates = [
        name
        for name in left.schema.coords
        if name in right.schema.coords and dimension in (name, *left.schema.variables[name].dims)
    ]
    # A download replays these reads, so their order must not depend on the process.
    for name in (*coordinates, *sorted(names, key=str)):
        first, second = (
            file.source.get_variable(name).isel(key, missing_dims="ignore")
            for file, key in zip(pair, keys, strict=True)
        )
        if first.shape != second.shape:
            return False
        # One plane at a time bounds the memory, and ends at the first difference.
        for plane in np.ndindex(first.shape[:-2]):
            if not xr.DataArray(first[plane]).equals(xr.DataArray(second[plane])):
                return False
    # Files for different variables may differ in a scalar, such as their height.
    for name in left.schema.coords if names in (left_names, right_names) else ():
        if left.schema.variables[name].dims or name not in right.schema.variables:
            continue
        scalar, other = (xr.DataArray(file.source.get_variable(name)) for file in pair)
        if not scalar.equals(other):
            raise InvalidRequestError(
                f"{left.url} and {right.url} differ only in the scalar {name!r}, so they may share "
                f"an index of {dimension!r}; pass that scalar as concat_dim or in "
                "drop_variables, or share_index=False"
            )
    return True

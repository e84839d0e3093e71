"""Finds the files whose index along `concat_dim` their order does not confirm.

Equal values do not prove that two files belong to one step, and different values do not prove that
the earlier file belongs to the earlier step. Once some files share an index, each therefore needs a
variable whose files, concatenated in their order, have the whole length and put it at its index.
"""

import itertools
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator

import numpy as np

from cep._concatenation import (
    Concatenation,
    File,
    Placement,
    are_copies_equal,
    build_extent_bounds,
    list_stacked_names,
)
from cep.errors import InvalidRequestError

_REMEDY = "read each set of variables or each subdomain separately, or add the missing files"


def find_unconfirmed_files(concatenation: Concatenation) -> dict[str, str]:
    """Returns the error message for each URL. Raises one if not even the length is confirmed."""
    return _OrderCheck(concatenation).find_unconfirmed_files()


class _OrderCheck:
    """A *series* is the files with the same variables and extents along the other dimensions."""

    def __init__(self, concatenation: Concatenation) -> None:
        self._dimension, self._length, self._files, self._extents, _, _ = concatenation
        members = defaultdict(list)
        for index, file in enumerate(self._files):
            if self._extents[index] and (names := list_stacked_names(file, self._dimension)):
                members[frozenset(file.placements.items()), names].append(index)
        # The indexes of the files of each series, and its variables.
        self._members, self._names = list(members.values()), [names for _, names in members]
        self._placed_dimensions, self._starts, self._stops = build_extent_bounds(
            [self._files[indexes[0]] for indexes in self._members]
        )

    def find_unconfirmed_files(self) -> dict[str, str]:
        all_indexes = sorted(itertools.chain(*self._members))
        if self._is_complete(all_indexes):
            return {}
        causes: dict[int, str] = {}
        confirmed: set[int] = set()
        for inner, outer in self._iter_redundant_series():
            if self._is_copy(inner, outer):
                confirmed.update(inner)
            else:
                causes |= dict.fromkeys(
                    inner + outer,
                    f"the files like {self._files[inner[0]].url} may be partial copies of those "
                    f"like {self._files[outer[0]].url}, or other steps with equal values",
                )
        mixed_sequences = []
        for series, members in enumerate(self._members):
            for indexes in () if members[0] in confirmed else self._iter_sequences(series):
                if self._is_complete(indexes) and causes.keys().isdisjoint(indexes):
                    confirmed.update(indexes)
                    if len({frozenset(self._files[i].placements.items()) for i in indexes}) > 1:
                        mixed_sequences.append((self._names[series], indexes))
                    break
        # A misplaced file of the same variable may have pushed one region behind another.
        unconfirmed_names = {
            name
            for members, names in zip(self._members, self._names, strict=True)
            if members[0] not in confirmed
            for name in names
        }
        for names, indexes in mixed_sequences:
            if names & unconfirmed_names:
                confirmed.difference_update(indexes)
        for index in set(all_indexes) - confirmed:
            causes.setdefault(index, "none of its variables has exactly one file for each index")
        messages = {
            self._files[index].url: f"the index of {self._files[index].url} along "
            f"{self._dimension!r} is ambiguous, because {cause}; {_REMEDY}"
            for index, cause in sorted(causes.items())
        }
        if messages and not confirmed - causes.keys():
            raise InvalidRequestError(next(iter(messages.values())))
        return messages

    def _iter_sequences(self, series: int) -> Iterator[list[int]]:
        """Yields `series`, the files of each of its variables at its center, and all of those."""
        yield self._members[series]
        center = self._starts[series] + (self._stops[series] - self._starts[series]) // 2
        has_center = (self._starts <= center) & (center < self._stops)
        variables = self._files[self._members[series][0]].dataset.variables
        names = sorted(self._names[series], key=str)
        for name in names:
            is_used = np.array([d in variables[name].dims for d in self._placed_dimensions], bool)
            yield self._list_files(name, np.flatnonzero(has_center[:, is_used].all(1)).tolist())
        for name in names:
            yield self._list_files(name, range(len(self._members)))

    def _list_files(self, name: Hashable, series: Iterable[int]) -> list[int]:
        """Returns the files of `series` with the variable `name`, unless they exceed the length."""
        indexes = (i for item in series if name in self._names[item] for i in self._members[item])
        files = sorted(itertools.islice(indexes, self._length + 1))
        return files if len(files) <= self._length else []

    def _is_complete(self, indexes: list[int]) -> bool:
        """Returns whether the files `indexes` follow each other over the whole length."""
        extents = [self._extents[index] for index in indexes]
        return [0, *(e.stop for e in extents)] == [*(e.start for e in extents), self._length]

    def _iter_redundant_series(self) -> Iterator[tuple[list[int], list[int]]]:
        """Yields the files of two series that share an index, if the second contains the first."""
        for series, inner in enumerate(self._members):
            is_outer = (self._starts <= self._starts[series]) & (self._stops[series] <= self._stops)
            for other in np.flatnonzero(is_outer.all(1)).tolist():
                if other != series and self._names[series] <= self._names[other]:
                    outer = self._members[other]
                    extents = sorted(
                        (self._extents[i] for i in inner + outer), key=lambda e: e.start
                    )
                    if any(b.start < a.stop for a, b in itertools.pairwise(extents)):
                        yield inner, outer

    def _is_copy(self, inner: list[int], outer: list[int]) -> bool:
        """Returns whether two series are complete and agree at their ends, which differ."""

        def select_step(members: list[int], position: int) -> File:
            """Returns the first or the last step of `members`, at index 0."""
            file, extent = self._files[members[position]], self._extents[members[position]]
            placement = Placement(extent.start - extent[position], range(1))
            return file._replace(placements=file.placements | {self._dimension: placement})

        # Their placement has compared the first steps.
        last = select_step(outer, -1)
        return (
            self._is_complete(inner)
            and self._is_complete(outer)
            and not are_copies_equal(select_step(inner, 0), last, self._dimension)
            and are_copies_equal(select_step(inner, -1), last, self._dimension)
        )

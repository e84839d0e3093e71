"""Checks that the files at one index of `concat_dim` belong to one step.

A *label* is a data variable with one value for each index, such as WRF's `Times`. Files of one
subdomain must agree on each. Between subdomains it may instead be a diagnostic, such as a local
maximum, which only its values tell. They are read at all indexes once the selected ones differ.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import replace
from enum import IntEnum
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from cep._concatenation import Concatenation, list_stacked_names
from cep._indexes import convert_to_array
from cep._tiles import ArrayRequest, Tile, TiledArray, load_arrays
from cep.errors import InvalidRequestError

# Finds 20200201, 2020-02, 2020/2/1, 01.02.2020, 02/01/20, 01Feb2020 and Feb 2020.
_DATE_PATTERN = re.compile(
    r"\b(?!0000)\d{4}(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])|^(19|20)\d\d(0[1-9]|1[0-2])$"
    r"|\b\d{4}[-/._ ](0?[1-9]|1[0-2])(?!\d)|\b\d\d?[-/.]((19|20)\d\d(?!\d)|\d\d?/\d)"
    r"|(?<![a-z])(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)"
    r"(uary|ruary|ch|il|e|y|ust|tember|ober|ember)?\W*(\d\d?\W[\d: ]*)?\d{4}(?!\d)",
    re.IGNORECASE,
)


class _Kind(IntEnum):
    """How surely a label identifies a step."""

    DIAGNOSTIC = 0
    STEP = 1
    """A text that changes, or a number of which the subdomains have values in common."""
    DATE = 2
    """A text with a date, which may be that of the wall clock."""
    TIME = 3
    """A number with the units of a time."""


class _Part(NamedTuple):
    """Some `indexes` of the label `name` in one file."""

    name: Hashable
    subdomain: Hashable
    tile: Tile
    indexes: NDArray[np.intp]


class _Table:
    """One label, with a row for each subdomain. Equal values have equal codes, and -1 is none."""

    def __init__(self, parts: Sequence[_Part], arrays: Sequence[NDArray[Any]]) -> None:
        self._parts = parts
        self.subdomains = list(dict.fromkeys(part.subdomain for part in parts))
        self.rows = {subdomain: row for row, subdomain in enumerate(self.subdomains)}
        values = np.concatenate(arrays)
        if values.dtype.kind in "OV":
            values = np.fromiter(map(_convert_to_hashable, values), object)
        codes, self._values = pd.factorize(values, use_na_sentinel=False)
        all_indexes = np.concatenate([part.indexes for part in parts])
        self._indexes, columns = np.unique(all_indexes, return_inverse=True)
        rows = np.repeat([self.rows[part.subdomain] for part in parts], list(map(len, arrays)))
        self.codes = np.full((len(self.rows), len(self._indexes)), -1)
        self.codes[rows, columns] = codes
        is_replaced = self.codes[rows, columns] != codes
        self._inner_conflicts = rows[is_replaced], columns[is_replaced]

    def iter_conflicts(self) -> Iterator[tuple[Hashable, Hashable, int]]:
        """Yields two subdomains, which may be the same, and an index at which they disagree."""
        for row, column in zip(*self._inner_conflicts, strict=True):
            yield self.subdomains[row], self.subdomains[row], self._indexes[column]
        first_rows = (self.codes >= 0).argmax(0)
        first_codes = self.codes[first_rows, np.arange(len(first_rows))]
        for subdomain, codes in zip(self.subdomains, self.codes, strict=True):
            columns = np.flatnonzero((codes >= 0) & (codes != first_codes))
            for column in columns[np.unique(first_rows[columns], return_index=True)[1]]:
                yield self.subdomains[first_rows[column]], subdomain, self._indexes[column]

    def list_shared_indexes(self, left: Hashable, right: Hashable) -> NDArray[np.intp]:
        """Returns the indexes at which both subdomains have a value."""
        is_shared = self.codes[[self.rows[left], self.rows[right]]].min(0) >= 0
        return np.asarray(self._indexes[is_shared])

    def get_codes(self, subdomain: Hashable, indexes: NDArray[np.intp]) -> NDArray[np.intp]:
        columns = np.searchsorted(self._indexes, indexes).clip(max=len(self._indexes) - 1)
        codes = self.codes[self.rows[subdomain], columns]
        return np.where(self._indexes[columns] == indexes, codes, -1)

    def find_kind(self) -> _Kind:
        variable = self._parts[0].tile.decoded
        units = str((variable.encoding | variable.attrs).get("units"))
        if " since " in units or variable.dtype.kind == "M":
            return _Kind.TIME
        counters = (Counter(codes[codes >= 0].tolist()) for codes in self.codes)
        changing = [counts for counts in counters if len(counts) > 1]
        if any(isinstance(value, str | bytes) for value in self._values):
            texts = (v.decode("latin-1") if isinstance(v, bytes) else str(v) for v in self._values)
            if any(map(_DATE_PATTERN.search, texts)):
                return _Kind.DATE
            return _Kind.STEP if changing else _Kind.DIAGNOSTIC
        # Among thousands of subdomains, a few have equal diagnostics by chance.
        threshold = max(2, len(self.rows) / 2)
        all_codes = Counter(code for counts in changing for code in counts)
        unique_codes = Counter(code for counts in changing for code in counts if counts[code] == 1)
        common = [code for code, count in all_codes.items() if count >= threshold]
        # A single common value that repeats is a limit, such as no sea ice in summer.
        is_step = len(common) > 1 or any(unique_codes[code] >= threshold for code in common)
        return _Kind.STEP if is_step else _Kind.DIAGNOSTIC


class _Evidence:
    """The `tables` of the labels at all indexes."""

    def __init__(self, tables: Mapping[Hashable, _Table]) -> None:
        self._tables = tables
        self._kinds = {name: table.find_kind() for name, table in tables.items()}

    def may_differ(self, name: Hashable, left: Hashable, right: Hashable) -> bool:
        """Returns whether two subdomains are aligned, although they disagree on `name`.

        They are if labels of at least its kind always agree, and tell all indexes apart.
        """
        if (kind := self._kinds[name]) in (_Kind.DIAGNOSTIC, _Kind.TIME):
            return kind == _Kind.DIAGNOSTIC
        indexes = self._tables[name].list_shared_indexes(left, right)
        # A year tells two months apart by chance.
        agreeing, min_index_count = [], 3
        for other_name, table in self._tables.items():
            if self._kinds[other_name] >= kind and {left, right} <= table.rows.keys():
                codes = table.get_codes(left, indexes)
                if codes.min() >= 0 and np.array_equal(codes, table.get_codes(right, indexes)):
                    agreeing.append(codes.tolist())
                    if self._kinds[other_name] >= _Kind.DATE:
                        min_index_count = 2
        return min_index_count <= len(indexes) == len(set(zip(*agreeing, strict=True)))


def find_label_subdomains(concatenation: Concatenation) -> dict[Hashable, dict[str, Hashable]]:
    """Returns the subdomain of each file of each label. Call it before `place_files`."""
    dimension = concatenation.dimension
    subdomains: dict[Hashable, dict[str, Hashable]] = defaultdict(dict)
    for file in concatenation.files:
        for name in sorted(list_stacked_names(file, dimension), key=str):
            if file.dataset.variables[name].dims in ((), (dimension,)):
                subdomains[name][file.url] = frozenset(file.placements.items())
    return subdomains


class Labels:
    """The labels along `dimension`. `subdomains` is the result of `find_label_subdomains`."""

    def __init__(
        self,
        dimension: str,
        subdomains: Mapping[Hashable, Mapping[str, Hashable]],
        arrays: Mapping[Hashable, TiledArray],
    ) -> None:
        self.dimension, self._arrays = dimension, arrays
        # A coordinate of some other file does not get a new dimension.
        self._subdomains = {name: item for name, item in subdomains.items() if arrays[name].shape}
        self._evidence: tuple[set[Hashable], _Evidence] | None = None

    def plan_check(self, urls: set[str], indexes: NDArray[np.intp]) -> "LabelCheck":
        """Returns the check of the files `urls` at those of `indexes` that they share."""
        parts, indexes = [], np.unique(indexes)
        for name, subdomains in self._subdomains.items():
            tiles = [t for t in self._arrays[name].tiles if t.url in urls and t.url in subdomains]
            bounds = [(tile.extent[0].start, tile.extent[0].stop) for tile in tiles]
            spans = [slice(*np.searchsorted(indexes, pair)) for pair in bounds]
            counts = np.zeros(len(indexes), np.int32)
            for span in spans:
                counts[span] += 1
            for tile, span in zip(tiles, spans, strict=True):
                if len(shared := indexes[span][counts[span] > 1]):
                    parts.append(_Part(name, subdomains[tile.url], tile, shared))
        return LabelCheck(self._build_requests(parts), partial(self._check_values, parts))

    def _build_requests(self, parts: Sequence[_Part]) -> list[ArrayRequest]:
        return [(replace(self._arrays[p.name], tiles=[p.tile]), [p.indexes]) for p in parts]

    def _check_values(self, parts: Sequence[_Part], arrays: Sequence[NDArray[Any]]) -> None:
        get_evidence = cache(partial(self._load_evidence, {part.subdomain for part in parts}))
        for name, table in _build_tables(parts, arrays).items():
            for left, right, index in table.iter_conflicts():
                if left == right or not get_evidence().may_differ(name, left, right):
                    urls = " and ".join(
                        p.tile.url
                        for p in parts
                        if p.name == name and p.subdomain in (left, right) and index in p.indexes
                    )
                    raise InvalidRequestError(
                        f"variable {name!r} of {urls} differs at index {index} of "
                        f"{self.dimension!r}, so they may belong to different steps; add the "
                        "missing files, or pass it in drop_variables if it identifies no step"
                    )

    def _load_evidence(self, selected: set[Hashable]) -> _Evidence:
        """Reads all labels of the `selected` subdomains, unless the previous call has done so."""
        if self._evidence is None or self._evidence[0] != selected:
            parts = [
                _Part(name, subdomains[tile.url], tile, convert_to_array(tile.extent[0]))
                for name, subdomains in self._subdomains.items()
                for tile in self._arrays[name].tiles
                if subdomains.get(tile.url) in selected and tile.extent[0]
            ]
            arrays = load_arrays(self._arrays[parts[0].name].storage, self._build_requests(parts))
            self._evidence = selected, _Evidence(_build_tables(parts, arrays))
        return self._evidence[1]


class LabelCheck(NamedTuple):
    """`check_values` takes the results of `requests`, and fails for two steps at one index."""

    requests: Sequence[ArrayRequest] = ()
    check_values: Callable[[Sequence[NDArray[Any]]], None] = lambda _: None


def _convert_to_hashable(value: object) -> object:
    """Converts a value of a compound or variable-length type, so that its NaN equals itself."""
    return (repr(value.tolist()),) if isinstance(value, np.ndarray | np.void) else value


def _build_tables(parts: Sequence[_Part], arrays: Sequence[NDArray[Any]]) -> dict[Hashable, _Table]:
    members = defaultdict(list)
    for part, values in zip(parts, arrays, strict=True):
        members[part.name].append((part, values))
    return {name: _Table(*zip(*items, strict=True)) for name, items in members.items()}

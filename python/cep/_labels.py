"""Checks that the files at one index of `concat_dim` belong to one step.

A *label* has one value for each index or file, such as WRF's `Times`. Files that share an index
must agree on it. Its values cannot distinguish a step number from a diagnostic of each rank, so
subdomains may disagree only if its name is that of a process, or a model time confirms their steps.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Container, Hashable, Iterable, Iterator, Sequence
from functools import cached_property, partial
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from cep._concatenation import File, list_stacked_names
from cep._formats import EncodedArray
from cep._indexes import convert_to_array
from cep._storage import Storage
from cep._tiles import ArrayRequest, Tile, TiledArray, load_arrays
from cep.errors import InvalidRequestError

# The components of a date, or the bounds of a time.
_MAX_VECTOR_LENGTH = 8
# A match of these patterns permits a difference. An omission can only cause an error.
_PROCESS_NAME_PATTERN = re.compile(r"host(_?name)?|(mpi_?)?rank|pid", re.IGNORECASE)
_MODEL_TIME_NAME_PATTERN = re.compile(r"x?times?|(valid|model|ocean)_time", re.IGNORECASE)
_TIMESTAMP_PATTERN = re.compile(r"\d{4}-\d\d-\d\d[T_ ]\d\d:\d\d:\d\d(\.\d+)?Z?\s*")
_PROVENANCE_ATTRIBUTE_PATTERN = re.compile(
    "history|stamp|creat|writ|modif|produc|process|generat|wall", re.IGNORECASE
)


class _Source(NamedTuple):
    """A label in one file. `fields` are that file's variables that are divided into subdomains."""

    subdomain: Hashable
    fields: frozenset[Hashable]
    tile: Tile


class _Part(NamedTuple):
    """Some `indexes` of `source`."""

    source: _Source
    indexes: NDArray[np.intp]


class _Label(NamedTuple):
    name: Hashable
    is_attribute: bool
    sources: list[_Source]

    def plan_parts(self, urls: set[str], indexes: NDArray[np.intp]) -> list[_Part]:
        """Returns the parts of the files `urls` at the sorted `indexes` that they share."""
        sources = [source for source in self.sources if source.tile.url in urls]
        extents = (source.tile.extent[0] for source in sources)
        spans = [slice(*np.searchsorted(indexes, (item.start, item.stop))) for item in extents]
        counts = np.zeros(len(indexes), np.int32)
        for span in spans:
            counts[span] += 1
        parts = map(_Part, sources, (indexes[span][counts[span] > 1] for span in spans))
        return [part for part in parts if len(part.indexes)]

    def build_requests(self, storage: Storage, parts: Sequence[_Part]) -> list[ArrayRequest]:
        """Requests a scalar only once, although it applies to each index of its file."""
        requests: list[ArrayRequest] = []
        for (_, _, tile), indexes in parts:
            shape, dtype = tuple(extent.stop for extent in tile.extent), tile.decoded.dtype
            array = TiledArray(storage, str(self.name), shape, dtype, [tile], "", "")
            requests.append(
                (array, [indexes if tile.decoded.ndim else indexes[:1], *tile.extent[1:]])
            )
        return requests

    def has_model_time_name(self) -> bool:
        standard_name = str(self.sources[0].tile.decoded.attrs.get("standard_name"))
        has_name = _MODEL_TIME_NAME_PATTERN.fullmatch(str(self.name)) is not None
        return not self.is_attribute and (has_name or standard_name == "time")

    def has_time_units(self) -> bool:
        variable = self.sources[0].tile.decoded
        units = str((variable.encoding | variable.attrs).get("units"))
        return " since " in units or variable.dtype.kind == "M"

    def is_timestamp(self, value: object) -> bool:
        """Returns whether `value` of this label has both a date and a time of day."""
        if self.has_time_units():
            return not np.any(pd.isna(value))
        text = value.decode("latin-1") if isinstance(value, bytes) else str(value)
        return _TIMESTAMP_PATTERN.fullmatch(text) is not None


class _Table:
    """The values of one label, with a row for each index of each part."""

    def __init__(self, parts: Sequence[_Part], arrays: Iterable[NDArray[Any]]) -> None:
        self._sources = [part.source for part in parts]
        self._source_numbers = np.repeat(range(len(parts)), [len(part.indexes) for part in parts])
        self.indexes = np.concatenate([part.indexes for part in parts])
        arrays = (np.fromiter(array, object) if array.ndim > 1 else array for array in arrays)
        self.values = np.concatenate(
            [np.broadcast_to(a, part.indexes.shape) for part, a in zip(parts, arrays, strict=True)]
        )

    @cached_property
    def codes(self) -> NDArray[np.intp]:
        """Consecutive numbers from 0, which are equal for rows with equal values."""
        values = self.values
        if values.dtype.kind in "OV":
            values = np.fromiter(map(_convert_to_hashable, values), object)
        return np.asarray(pd.factorize(values, use_na_sentinel=False)[0])

    def find_conflicts(self, within_subdomains: bool = False) -> NDArray[np.intp]:
        """Returns pairs of rows: the first of an index, and a later one with another value."""
        groups = self.indexes
        if within_subdomains:
            subdomains = np.fromiter((source.subdomain for source in self._sources), object)
            groups = groups + pd.factorize(subdomains)[0][self._source_numbers] * (groups.max() + 1)
        _, first_rows, inverse = np.unique(groups, return_index=True, return_inverse=True)
        rows = np.flatnonzero(self.codes != self.codes[first_rows[inverse]])
        return np.column_stack([first_rows[inverse[rows]], rows])

    def list_sources(self, indexes: NDArray[np.intp]) -> list[_Source]:
        """Returns the sources that have any of `indexes`."""
        numbers = np.unique(self._source_numbers[np.isin(self.indexes, indexes)])
        return [self._sources[number] for number in numbers]

    def format_conflict(self, rows: NDArray[np.intp], dimension: str) -> str:
        urls = " and ".join(self._sources[number].tile.url for number in self._source_numbers[rows])
        values = " and ".join(f"{value!s:.60}" for value in self.values[rows])
        return f"of {urls} differs at index {self.indexes[rows[0]]} of {dimension!r} ({values})"


class LabelCheck(NamedTuple):
    """`check_values` takes the results of `requests`, and fails for two steps at one index."""

    requests: Sequence[ArrayRequest] = ()
    check_values: Callable[[Sequence[NDArray[Any]]], None] = lambda _: None


class Labels:
    """The labels of `files`, which have been placed along `dimension`."""

    def __init__(
        self,
        storage: Storage,
        files: Sequence[File],
        dimension: str,
        dropped_names: Container[Hashable],
    ) -> None:
        self._storage, self.dimension = storage, dimension
        # An error describes the first label that differs.
        self._labels = sorted(
            _iter_labels(files, dimension, dropped_names),
            key=lambda label: (not label.has_model_time_name(), str(label.name)),
        )
        # For each position in `_labels`, the URLs and the result of its last `_identifies_steps`.
        self._time_checks: dict[int, tuple[list[str], bool]] = {}

    def plan_check(self, urls: set[str], indexes: NDArray[np.intp]) -> LabelCheck:
        """Returns the check of the files `urls` at those of `indexes` that they share."""
        indexes = np.unique(indexes)
        plans = [
            (item, parts) for item in self._labels if (parts := item.plan_parts(urls, indexes))
        ]
        requests = [r for label, parts in plans for r in label.build_requests(self._storage, parts)]
        return LabelCheck(requests, partial(self._check_values, plans))

    def _check_values(
        self, plans: Sequence[tuple[_Label, list[_Part]]], arrays: Sequence[NDArray[Any]]
    ) -> None:
        remaining_arrays, causes = iter(arrays), {}
        for label, parts in plans:
            table = _Table(parts, [next(remaining_arrays) for _ in parts])
            conflicts = table.find_conflicts()
            if len(conflicts) and self._may_subdomains_differ(label, table, conflicts):
                conflicts = table.find_conflicts(within_subdomains=True)
            if len(conflicts):
                kind = "attribute" if label.is_attribute else "variable"
                conflict = table.format_conflict(conflicts[0], self.dimension)
                causes[label.name] = f"{kind} {label.name!r} {conflict}"
        if causes:
            raise InvalidRequestError(
                f"{next(iter(causes.values()))}, so they may belong to different steps; add the "
                f"missing files, or pass drop_variables={list(causes)} if none of these names "
                "identifies a step"
            )

    def _may_subdomains_differ(
        self, label: _Label, table: _Table, conflicts: NDArray[np.intp]
    ) -> bool:
        if label.has_time_units() or label.has_model_time_name():
            return False
        if _PROCESS_NAME_PATTERN.fullmatch(str(label.name)):
            return True
        sources = {item.tile.url: item for item in table.list_sources(table.indexes[conflicts])}
        subdomains = {source.subdomain for source in sources.values()}
        fields = {name for source in sources.values() for name in source.fields}
        for position, time in enumerate(self._labels):
            if time.has_model_time_name():
                series = [
                    s for s in time.sources if s.subdomain in subdomains and s.fields & fields
                ]
                has_all_files = sources.keys() <= {source.tile.url for source in series}
                if has_all_files and self._identifies_steps(position, series):
                    return True
        return False

    def _identifies_steps(self, position: int, sources: Sequence[_Source]) -> bool:
        """Returns whether `sources` agree on a distinct timestamp for each of their indexes.

        It reads all indexes, because any subset may hide that a timestamp repeats.
        """
        label, urls = self._labels[position], [source.tile.url for source in sources]
        checked_urls, result = self._time_checks.get(position, ([], False))
        if checked_urls != urls:
            parts = [_Part(source, convert_to_array(source.tile.extent[0])) for source in sources]
            requests = label.build_requests(self._storage, parts)
            table = _Table(parts, load_arrays(self._storage, requests))
            rows = np.unique(table.codes, return_index=True)[1]
            result = (
                not len(table.find_conflicts())
                and 1 < len(rows) == len(np.unique(table.indexes))
                and all(map(label.is_timestamp, table.values[rows]))
            )
            self._time_checks[position] = urls, result
        return result


def _iter_labels(
    files: Sequence[File], dimension: str, dropped_names: Container[Hashable]
) -> Iterator[_Label]:
    files_by_fields, sources = defaultdict(list), defaultdict(list)
    for file in files:
        if not file.placements[dimension].extent:
            continue
        names, variables = list_stacked_names(file, dimension), file.dataset.variables
        divided_dimensions = file.placements.keys() - {dimension}
        fields = frozenset(n for n in names if divided_dimensions.intersection(variables[n].dims))
        files_by_fields[fields].append(file)
        for name, variable in variables.items():
            is_per_index = variable.dims == (dimension,) or (not variable.dims and name in names)
            if is_per_index or (fields and _is_scalar_or_vector(file, name, dimension)):
                encoded = None if isinstance(variable, xr.IndexVariable) else file.arrays[name]
                source = _build_source(file, dimension, fields, variable, encoded)
                # Files for different variables may differ in a scalar, such as their height.
                sources[name, None if is_per_index else fields].append(source)
    for (name, _), items in sources.items():
        yield _Label(name, False, items)
    for fields, members in files_by_fields.items():
        names = frozenset(name for file in members for name in file.dataset.attrs if fields)
        for name in names:
            texts = [
                (file, str(file.dataset.attrs[name]))
                for file in members
                if name in file.dataset.attrs
            ]
            if name not in dropped_names and _is_step_attribute(str(name), texts, dimension):
                items = [_build_source(f, dimension, fields, xr.Variable((), t)) for f, t in texts]
                yield _Label(name, True, items)


def _is_scalar_or_vector(file: File, name: Hashable, dimension: str) -> bool:
    """Returns whether `name` is a data variable with one value, or a few for each index."""
    variable = file.dataset.variables[name]
    is_vector = (
        variable.dims[:-1] == (dimension,)
        and variable.dims[-1] not in file.placements
        and (variable.shape[-1] <= _MAX_VECTOR_LENGTH or variable.dtype == "S1")
    )
    return name in file.dataset.data_vars and (is_vector or not variable.dims)


def _is_step_attribute(name: str, texts: Sequence[tuple[File, str]], dimension: str) -> bool:
    """Returns whether an attribute changes with each file, and subdomains have a value in common.

    Unlike variables, most attributes that differ describe their file or subdomain, as a UUID does.
    """
    if _PROVENANCE_ATTRIBUTE_PATTERN.search(name) or not 1 < len({t for _, t in texts}) < len(
        texts
    ):
        return False
    pairs = {(_get_subdomain(file, dimension), text) for file, text in texts}
    return len({subdomain for subdomain, _ in pairs}) < len(pairs) == len(texts)


def _get_subdomain(file: File, dimension: str) -> Hashable:
    return frozenset(item for item in file.placements.items() if item[0] != dimension)


def _build_source(
    file: File,
    dimension: str,
    fields: frozenset[Hashable],
    variable: xr.Variable,
    encoded: EncodedArray | None = None,
) -> _Source:
    extents = file.placements[dimension].extent, *map(range, variable.shape[1:])
    origin = tuple(extent.start for extent in extents)
    tile = Tile(file.url, variable.to_base_variable(), encoded, origin, extents)
    return _Source(_get_subdomain(file, dimension), fields, tile)


def _convert_to_hashable(value: object) -> object:
    """Converts a value of a compound or variable-length type, so that its NaN equals itself."""
    return (repr(value.tolist()),) if isinstance(value, np.ndarray | np.void) else value

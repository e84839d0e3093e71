"""Confirms that the files at one index of `concat_dim` belong to one step.

Files for different variables or subdomains fit one index whether or not they belong together. They
may share it only if a *label* agrees between them and is distinct for each step, or if the caller
says so. A number that differs between files may be a step or a diagnostic, and one that agrees may
be a step or a counter of records. So only coordinates and times are labels by default.
"""

import itertools
import re
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from cep._concatenation import SUBDOMAIN_PREFIX, File, list_stacked_names
from cep._coordinates import DimensionIndexes
from cep._files import FileSet, VariableSchema
from cep._tile_table import TileTable
from cep._tiles import ArrayRequest, TiledArray, load_arrays
from cep.errors import InvalidRequestError

_TIME_NAME_PATTERN = re.compile(r"x?times?|(valid|model|ocean)_time", re.IGNORECASE)
_TIMESTAMP_PATTERN = re.compile(r"\d{4}-\d\d-\d\d[T_ ]\d\d:\d\d:\d\d(\.\d+)?Z?\s*")
# The components of a date, the bounds of a time, or the characters of a timestamp.
_MAX_VECTOR_LENGTH, _MAX_TEXT_LENGTH = 8, 64
_SEPARATION_REMEDY = "add the missing files, or read each set of variables or subdomain separately"
_REMEDY = (
    f"{_SEPARATION_REMEDY}; or pass share_index=NAME of a variable or global attribute that "
    "differs between all steps, share_index=True if each variable and subdomain has the same steps "
    "in the same order, or share_index=False if each file has steps of its own"
)


class UnconfirmedPlacement(NamedTuple):
    """Why each index of `dimension` in `causes` may mix steps."""

    files: Sequence[tuple[frozenset[Hashable], range]]
    """The variables and the extent of each file along `dimension`."""
    dimension: str
    causes: Mapping[int, str]

    def check_selection(self, dataset: xr.Dataset, indexes: DimensionIndexes) -> None:
        """Refuses a selection of the variables in `dataset` that has an unconfirmed index."""
        if (length := dataset.sizes.get(self.dimension)) is None:
            return
        selected = np.ravel(indexes.get(self.dimension, range(length))).tolist()
        names = {name for name, item in dataset.data_vars.items() if self.dimension in item.dims}
        files = [file for file in self.files if names & file[0]]
        own_names = {name for file in files for name in file[0]}
        coordinates = {name for name, item in dataset.coords.items() if self.dimension in item.dims}
        # Such a result is the concatenation of these files, whatever the others have.
        is_whole = selected == list(range(length)) and coordinates <= own_names
        if is_whole and _is_sequence([file[1] for file in files], length):
            return
        for index in selected:
            if index in self.causes:
                raise InvalidRequestError(self.causes[index])


class _UnconfirmedError(Exception):
    """Ends a check with a cause that applies to all indexes."""


class _Row(NamedTuple):
    """The value of a label at one index of one file."""

    position: int
    url: str
    file_start: int
    value: Hashable
    """None if it is missing."""
    context: Hashable
    """Undecoded units, and the offset of the index within a file that has one value for all."""


def check_placement(
    file_set: FileSet, files: Sequence[File], dimension: str, share_index: bool | str | None
) -> UnconfirmedPlacement | None:
    """Returns None if the indexes of all `files` along `dimension` are confirmed."""
    files = [f for f in files if _get_extent(f, dimension) and list_stacked_names(f, dimension)]
    length = max((_get_extent(file, dimension).stop for file in files), default=0)
    causes: dict[int, str] = {}
    try:
        if share_index is True:
            _check_series(files, dimension, length)
        elif isinstance(share_index, str):
            causes = _check_named_label(file_set, files, dimension, share_index)
        else:
            causes = _check_metadata(file_set, files, dimension)
    except _UnconfirmedError as error:
        causes = dict.fromkeys(range(length), str(error))
    if not causes:
        return None
    parts = [(frozenset(file.schema.variables), _get_extent(file, dimension)) for file in files]
    return UnconfirmedPlacement(parts, dimension, causes)


def _get_extent(file: File, dimension: str) -> range:
    return file.placements[dimension].extent


def _is_sequence(extents: Sequence[range], length: int) -> bool:
    """Returns whether `extents` follow each other from 0 to `length`."""
    return [0, *(item.stop for item in extents)] == [*(item.start for item in extents), length]


def _check_series(files: Sequence[File], dimension: str, length: int) -> None:
    """Requires each file to belong to a sequence in its subdomain that has each index once."""
    sequences = defaultdict(list)
    for number, file in enumerate(files):
        subdomain = frozenset(item for item in file.placements.items() if item[0] != dimension)
        names = list_stacked_names(file, dimension)
        for key in (names, *names):
            sequences[subdomain, key].append(number)
    remaining = set(range(len(files)))
    for numbers in sequences.values():
        if _is_sequence([_get_extent(files[number], dimension) for number in numbers], length):
            remaining.difference_update(numbers)
    if remaining:
        raise _UnconfirmedError(
            f"the position of {files[min(remaining)].url} is ambiguous: none of its variables has "
            f"exactly one file for each index of {dimension!r}, whose length is {length}; "
            f"{_SEPARATION_REMEDY}"
        )


def _check_named_label(
    file_set: FileSet, files: Sequence[File], dimension: str, name: str
) -> dict[int, str]:
    """Returns the cause for each index at which files disagree on the label `name`."""
    for file in files:
        if _find_label(file, name, dimension) is None:
            raise InvalidRequestError(
                f"share_index is {name!r}, but {file.url} has no such global attribute, scalar or "
                f"variable with the first dimension {dimension!r}"
            )
    rows = _load_rows(file_set, files, dimension, [name])[name]
    if cause := _find_repetition(rows, dimension):
        raise _UnconfirmedError(f"label {name!r} {cause}; {_SEPARATION_REMEDY}")
    return {
        index: f"label {name!r} {cause}; {_SEPARATION_REMEDY}"
        for index, cause in _find_conflicts(rows, dimension).items()
    }


def _check_metadata(file_set: FileSet, files: Sequence[File], dimension: str) -> dict[int, str]:
    """Returns the cause for each index at which files disagree on a coordinate or a time."""
    ordered = sorted(files, key=lambda file: _get_extent(file, dimension).start)
    for left, right in itertools.pairwise(ordered):
        if (shared_index := _get_extent(right, dimension).start) in _get_extent(left, dimension):
            break
    else:
        return {}
    metadata = _Metadata(file_set, files, dimension)
    if metadata.find_labels({dimension}) and not metadata.is_counter(dimension):
        # A coordinate without time units may only count the records of each file.
        is_time = _has_time_units(metadata.variables[dimension])
        return metadata.find_conflicts(set() if is_time else metadata.named_times)
    labels = metadata.find_labels(metadata.times | metadata.coordinates)
    causes = metadata.find_conflicts(metadata.times | labels)
    if any(map(metadata.is_model_time, labels)):
        return causes
    if not labels:
        raise _UnconfirmedError(
            next(iter(causes.values()), None)
            or f"the position of {left.url} and {right.url} is ambiguous: both fit index "
            f"{shared_index} of {dimension!r}, but no coordinate or time confirms one step; "
            f"{_REMEDY}"
        )
    # Any other label may be too coarse, or count records. A read compares the scalar coordinates.
    others = {
        name
        for name, variable in metadata.variables.items()
        if name not in labels and (variable.dims or name not in metadata.coordinates)
    }
    others.update(name for file in files for name in _iter_vectors_and_attributes(file, dimension))
    if conflicts := metadata.find_conflicts(others):
        raise _UnconfirmedError(next(iter((causes or conflicts).values())))
    return causes


def _iter_vectors_and_attributes(file: File, dimension: str) -> Iterator[Hashable]:
    """Yields the names of short vectors for each index, and of attributes that may name a step."""
    for name, variable in file.schema.variables.items():
        if variable.dims[:-1] == (dimension,) and variable.dims[-1] not in file.placements:
            limit = _MAX_TEXT_LENGTH if variable.dtype == "S1" else _MAX_VECTOR_LENGTH
            if variable.shape[-1] <= limit:
                yield name
    yield from (name for name in file.schema.attrs if not name.startswith(SUBDOMAIN_PREFIX))


class _Metadata:
    """The `variables` of `files` with one value for each index or file. They load on demand."""

    def __init__(self, file_set: FileSet, files: Sequence[File], dimension: str) -> None:
        self._file_set, self._files, self._dimension = file_set, files, dimension
        self.variables = {
            name: variable
            for file in files
            for name, variable in file.schema.variables.items()
            if variable.dims in ((), (dimension,))
        }
        items = self.variables.items()
        self.coordinates = self.variables.keys() & {n for f in files for n in f.schema.coords}
        self.named_times = {name for name, item in items if _has_time_name(name, item)}
        self.times = self.named_times | {name for name, item in items if _has_time_units(item)}
        self._tables: dict[Hashable, list[_Row]] = {}

    def _load_tables(self, names: set[Hashable]) -> dict[Hashable, list[_Row]]:
        missing_names = names - self._tables.keys()
        self._tables |= _load_rows(self._file_set, self._files, self._dimension, missing_names)
        return {name: self._tables[name] for name in sorted(names, key=str)}

    def find_labels(self, names: set[Hashable]) -> set[Hashable]:
        """Returns those of `names` that all files have, and whose values identify each file."""
        return {
            name
            for name, rows in self._load_tables(names & self.variables.keys()).items()
            if all(_find_label(file, name, self._dimension) is not None for file in self._files)
            and not _find_repetition(rows, self._dimension)
            and (name == self._dimension or self.variables[name].dims or _is_varying(rows))
        }

    def find_conflicts(self, names: set[Hashable]) -> dict[int, str]:
        """Returns a message for each index at which two files disagree on one of `names`."""
        return {
            index: f"{name!r} {cause}, so they may belong to different steps; {_REMEDY}"
            for name, rows in reversed(self._load_tables(names).items())
            for index, cause in _find_conflicts(rows, self._dimension).items()
        }

    def is_counter(self, name: Hashable) -> bool:
        """Returns whether the label `name` numbers the indexes from 0 or 1, and has no dates."""
        variable, rows = self.variables[name], self._tables[name]
        if variable.dtype.kind not in "iuf" or _has_time_units(variable):
            return False
        return any(all(row.value == row.position + first for row in rows) for first in (0, 1))

    def is_model_time(self, name: Hashable) -> bool:
        """Returns whether the label `name` is named as a time, and has dates with a time of day."""
        texts = (str(row.value) for row in self._tables[name])
        return name in self.named_times and (
            _has_time_units(self.variables[name]) or all(map(_TIMESTAMP_PATTERN.fullmatch, texts))
        )


def _has_time_name(name: Hashable, variable: VariableSchema) -> bool:
    is_named = _TIME_NAME_PATTERN.fullmatch(str(name)) is not None
    return is_named or str(variable.attrs.get("standard_name")) == "time"


def _has_time_units(variable: VariableSchema) -> bool:
    units = str((variable.encoding | variable.attrs).get("units"))
    return " since " in units or variable.dtype.kind == "M"


def _is_varying(rows: Iterable[_Row]) -> bool:
    """Returns whether a scalar changes along the dimension. A height or a rank says nothing."""
    values = {row.position: row.value for row in rows}
    return len(set(values.values())) > 1


def _find_conflicts(rows: Iterable[_Row], dimension: str) -> dict[int, str]:
    """Describes, by its index, each pair of files that have different values at one index."""
    first_rows: dict[int, _Row] = {}
    conflicts = {}
    for row in rows:
        first = first_rows.setdefault(row.position, row)
        if (first.value, first.context) != (row.value, row.context):
            conflicts[row.position] = (
                f"of {first.url} and {row.url} differs at index {row.position} of {dimension!r} "
                f"({first.value!s:.60} and {row.value!s:.60})"
            )
    return conflicts


def _find_repetition(rows: Iterable[_Row], dimension: str) -> str | None:
    """Describes a missing value, or a repetition that keeps the values from identifying a file.

    Files may have some values in common, as at a restart.
    """
    first_rows: dict[Hashable, _Row] = {}
    for _, group in itertools.groupby(rows, lambda row: (row.url, row.file_start)):
        file_rows = list(group)
        keys = tuple((row.value, row.context) for row in file_rows)
        own_rows: dict[Hashable, _Row] = {}
        pairs = [
            (own_rows.setdefault(key, row), row) for key, row in zip(keys, file_rows, strict=True)
        ]
        for first, row in (*pairs, (first_rows.setdefault(keys, file_rows[0]), file_rows[0])):
            if row.value is None:
                return f"of {row.url} is missing at index {row.position} of {dimension!r}"
            if first.position != row.position:
                return (
                    f"of {first.url} and {row.url} is {row.value!s:.60} at both index "
                    f"{first.position} and index {row.position} of {dimension!r}"
                )
    return None


def _find_label(file: File, name: Hashable, dimension: str) -> VariableSchema | None:
    """Returns the variable or global attribute `name`, if it has a value for each index."""
    variable = file.schema.variables.get(name)
    if variable is None and name in file.schema.attrs:
        return VariableSchema((), (), np.dtype(str), {}, {})
    return variable if variable is not None and variable.dims[:1] in ((), (dimension,)) else None


def _load_rows(
    file_set: FileSet, files: Sequence[File], dimension: str, names: Iterable[Hashable]
) -> dict[Hashable, list[_Row]]:
    """Reads the labels `names` from each file that has them, as one request."""
    tables: dict[Hashable, list[_Row]] = {name: [] for name in sorted(names, key=str)}
    sources = [
        (name, file, variable)
        for name, file in itertools.product(tables, files)
        if (variable := _find_label(file, name, dimension)) is not None
    ]
    requests = {
        (name, file.number): _build_request(file_set, name, file, variable)
        for name, file, variable in sources
        if name in file.schema.variables and name not in file.schema.xindexes
    }
    arrays = dict(zip(requests, load_arrays(file_set.storage, [*requests.values()]), strict=True))
    for name, file, variable in sources:
        if name in file.schema.xindexes:
            array = file.source.get_variable(name).values
        elif name in file.schema.variables:
            array = arrays[name, file.number]
        else:
            array = np.array([str(np.asarray(file.schema.attrs[name]).tolist())])
        units = (
            str(variable.attrs["units"]) if " since " in str(variable.attrs.get("units")) else ""
        )
        for offset, position in enumerate(_get_extent(file, dimension)):
            value = _convert_to_hashable(array[offset] if variable.dims else array[0])
            context = units, 0 if variable.dims else offset
            tables[name].append(_Row(position, file.url, position - offset, value, context))
    return tables


def _build_request(
    file_set: FileSet, name: Hashable, file: File, variable: VariableSchema
) -> ArrayRequest:
    """Requests all values of `variable`. A scalar gets an axis of length 1."""
    shape = variable.shape or (1,)
    origin = [0] * len(shape)
    tiles = TileTable(np.array([file.number]), np.array([[origin, origin, shape]]))
    return TiledArray(file_set, name, shape, variable.dtype, tiles, shape), [*map(range, shape)]


def _convert_to_hashable(value: NDArray[Any] | Any) -> Hashable:  # noqa: ANN401
    """Returns None for a missing value. A vector becomes a text, whose NaN equals itself."""
    if isinstance(value, np.ndarray | np.void):
        return repr(value.tolist())
    if isinstance(value, bytes):
        return value.decode("latin-1") or None
    if isinstance(value, np.datetime64) and not pd.isna(value):
        # Before numpy 2.2, equal times in different units have different hashes.
        value = pd.Timestamp(value)
    result: Hashable = None if pd.isna(value) or isinstance(value, str) and not value else value
    return result

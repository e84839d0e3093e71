"""Opens one or several files, and arranges their variables as one dataset that loads on demand."""

import copy
import itertools
from collections import defaultdict
from collections.abc import Container, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._concatenation import SUBDOMAIN_PREFIX, File, Placement, place_files
from cep._coordinates import DimensionIndexes, find_indexes
from cep._files import DatasetOptions, FileSet, VariableSchema, rename_axes
from cep._fill_values import RANGE_ATTRIBUTES
from cep._indexes import Indexes, convert_to_indexer
from cep._lazy import wrap_array
from cep._shared_indexes import UnconfirmedPlacement, check_placement
from cep._storage import Storage
from cep._tile_table import TileTable
from cep._tiles import ArrayRequest, TiledArray, find_common_dtype, find_selected_files
from cep._units import normalize_units
from cep.errors import InvalidRequestError

# The attributes that give a stored value its meaning.
_VALUE_ATTRIBUTES = (
    "units",
    "calendar",
    "scale_factor",
    "add_offset",
    "_FillValue",
    "missing_value",
    "_Unsigned",
)
_SCALAR_DIMENSION = "/scalar"


class CombinedDataset(NamedTuple):
    """A decoded `dataset`. Each variable without an index takes its values from `arrays`."""

    files: FileSet
    dataset: xr.Dataset
    arrays: Mapping[Hashable, TiledArray]
    compares_copies: bool
    placement_errors: Mapping[tuple[int, Hashable], str]
    """Why the position of a file along a dimension is unknown, by its index and that dimension."""
    variable_errors: Mapping[Hashable, str]
    """Why the files of a variable cannot be combined. Only a selection that has it fails."""
    unconfirmed_placement: UnconfirmedPlacement | None
    mixed_range_names: list[Hashable]
    """The variables whose files declare different valid ranges."""

    def select_variables(self, names: list[str] | None) -> xr.Dataset:
        """Returns the variables `names` with their coordinates. None stands for all."""
        if names is None:
            return self.dataset
        try:
            return self.dataset[names]
        except KeyError as error:
            known_names = list(self.dataset.variables)
            raise KeyError(f"variables names {error}; the dataset has {known_names}") from None

    def find_indexes(
        self,
        names: list[str] | None,
        labels: Mapping[str, Any] | None,
        positions: Mapping[str, Any] | None,
        method: str | None,
        tolerance: object,
    ) -> DimensionIndexes:
        """Returns the indexes that `labels` and `positions` select for the variables `names`."""

        def load_coordinate(name: Hashable, indexes: DimensionIndexes) -> xr.Variable:
            self._check_variable(name)
            variable = self.dataset.variables[name]
            if name in self.dataset.xindexes:
                return self._drop_mixed_range(name, variable)
            array = self._select_copies(name, self._rank_files(names, indexes, [name]))
            array = replace(array, gap_cause="sel needs all of its values, so use isel")
            key = list(map(range, array.shape))
            self._check_placements((array, key), variable.dims)
            variable = variable.copy(deep=False, data=array.load_values(key))
            return self._drop_mixed_range(name, variable)

        indexes = find_indexes(
            self.dataset, load_coordinate, labels or {}, positions or {}, method, tolerance
        )
        if self.unconfirmed_placement is not None:
            self.unconfirmed_placement.check_selection(self.select_variables(names), indexes)
        return indexes

    def select_subset(
        self, names: list[str] | None, indexes: DimensionIndexes
    ) -> tuple[xr.Dataset, dict[Hashable, ArrayRequest]]:
        """Returns the variables `names` at `indexes`, and what each of them has yet to load."""
        dataset = self.select_variables(names)
        variables = {}
        requests: dict[Hashable, ArrayRequest] = {}
        ranks = self._rank_files(names, indexes, dataset.coords.keys() - dataset.xindexes.keys())
        for name, variable in dataset.variables.items():
            self._check_variable(name)
            key = _build_key(variable, indexes)
            variables[name] = _index_variable(variable, key)
            if name not in dataset.xindexes:
                requests[name] = self._select_copies(name, ranks), key
                self._check_placements(requests[name], variable.dims)
            else:
                # Before pandas 3, an edit of the result would change the index of the reader.
                variables[name]._data = copy.deepcopy(variables[name]._data)
        # As in xarray, an index that becomes a scalar is a coordinate of every variable.
        scalar_names = [
            name
            for name, item in indexes.items()
            if isinstance(item, int) and name not in variables and name not in self.variable_errors
            if name in self.dataset.xindexes
        ]
        for name in scalar_names:
            variables[name] = _index_variable(self.dataset.variables[name], [indexes[name]])
        subset = _build_dataset(variables, requests.keys(), dataset.attrs)
        subset = subset.set_coords([*dataset.coords, *scalar_names])
        subset.encoding = dict(dataset.encoding)
        if "unlimited_dims" in subset.encoding:
            subset.encoding["unlimited_dims"] = (
                subset.sizes.keys() & subset.encoding["unlimited_dims"]
            )
        return subset, requests

    def _drop_mixed_range(self, name: Hashable, variable: xr.Variable) -> xr.Variable:
        """The attributes are those of the first file, whose valid range may not apply to others."""
        if name in self.mixed_range_names:
            variable = variable.copy(deep=False)
            variable.attrs = {k: v for k, v in variable.attrs.items() if k not in RANGE_ATTRIBUTES}
        return variable

    def _check_variable(self, name: Hashable) -> None:
        if message := self.variable_errors.get(name):
            raise InvalidRequestError(message)

    def _check_placements(self, request: ArrayRequest, dimensions: Sequence[Hashable]) -> None:
        indexes = find_selected_files(request).tolist() if self.placement_errors else []
        for key in itertools.product(indexes, dimensions):
            if message := self.placement_errors.get(key):
                raise InvalidRequestError(message)

    def _rank_files(
        self, names: list[str] | None, indexes: DimensionIndexes, coordinates: Iterable[Hashable]
    ) -> NDArray[np.int8]:
        """Returns 2 for each file with selected data, and 1 for the others with such a variable.

        Fails if the former lacks one of `coordinates` that another file of its variable has.
        """
        ranks = np.zeros(len(self.files.options.urls), np.int8)
        if len(ranks) == 1 or not (coordinates := sorted(coordinates, key=str)):
            return ranks
        selections = []
        for name in self.select_variables(names).data_vars:
            array, key = self.arrays[name], _build_key(self.dataset.variables[name], indexes)
            selections.append((array, find_selected_files((array, key))))
            ranks[array.tiles.file_indexes] = 1
        for _, file_indexes in selections:
            ranks[file_indexes] = 2
        for name in coordinates if self.compares_copies else ():
            _check_coordinate_files(self.arrays[name], selections)
        return ranks

    def _select_copies(self, name: Hashable, ranks: NDArray[np.int8]) -> TiledArray:
        """Limits each extent of a coordinate to its files of the highest rank, which must agree."""
        array = self.arrays[name]
        if name not in self.dataset.coords or len(array.tiles.file_indexes) < 2:
            return array
        extents, tile_ranks = array.tiles.extent_indexes, ranks[array.tiles.file_indexes]
        if self.compares_copies:
            highest_ranks = np.zeros(len(extents), np.int8)
            np.maximum.at(highest_ranks, extents, tile_ranks)
            rows = np.flatnonzero(tile_ranks == highest_ranks[extents])
        elif array.shape:
            rows = np.sort(np.unique(extents, return_index=True)[1])
        else:
            return array
        return replace(array, tiles=array.tiles.select_rows(rows))


def _build_dataset(
    variables: Mapping[Hashable, xr.Variable],
    unindexed_names: Container[Hashable],
    attributes: Mapping[Any, Any],
) -> xr.Dataset:
    """Also accepts an unindexed variable with the name of a dimension, as `isel` yields it.

    An integer index can leave a scalar, or `siglay(siglay, node)` with only its own dimension.
    """
    dimensions = {dimension for variable in variables.values() for dimension in variable.dims}
    # The values of a variable without an index are assigned later.
    expanded = {
        name: xr.Variable(
            [_SCALAR_DIMENSION, *item.dims],
            np.empty((1, *item.shape), item.dtype),
            item.attrs,
            item.encoding,
        )
        for name, item in variables.items()
        if name in dimensions
        and (not item.dims or item.dims == (name,) and name in unindexed_names)
    }
    dataset = xr.Dataset({**variables, **expanded}, attrs=attributes)
    return dataset.isel({_SCALAR_DIMENSION: 0}) if expanded else dataset


def _check_coordinate_files(
    coordinate: TiledArray, selections: Iterable[tuple[TiledArray, NDArray[np.intp]]]
) -> None:
    """`selections` has each data variable, and the indexes of its selected files."""
    urls = coordinate.files.options.urls
    has_coordinate = np.zeros(len(urls), bool)
    has_coordinate[coordinate.tiles.file_indexes] = True
    for array, file_indexes in selections:
        lacking = file_indexes[~has_coordinate[file_indexes]]
        if lacking.size and has_coordinate[array.tiles.file_indexes].any():
            raise InvalidRequestError(
                f"{urls[lacking[0]]} lacks coordinate {coordinate.name!r}, which other files of "
                f"{array.name!r} have; pass it in drop_variables, or select fewer files"
            )


def _build_key(variable: xr.Variable, indexes: DimensionIndexes) -> list[Indexes | int]:
    return [
        indexes.get(dimension, range(length))
        for dimension, length in zip(variable.dims, variable.shape, strict=True)
    ]


@contextmanager
def open_combined_dataset(
    storage: Storage, options: DatasetOptions, stored_format: int | None = None
) -> Iterator[CombinedDataset]:
    """Yields the result of `combine_files`, and closes its files on exit."""
    combined = combine_files(FileSet(storage, options), stored_format)
    try:
        yield combined
    finally:
        combined.files.close()


def combine_files(file_set: FileSet, stored_format: int | None = None) -> CombinedDataset:
    """Decodes each file by its own attributes, and then places it among the others.

    `stored_format` is that of an existing download, which has passed the checks of its release and
    opens without any. Format 1 has one copy of each coordinate.
    """
    try:
        files = [
            File(index, file_set.options.urls[index], schema, file_set.get_file(index), {})
            for index, schema in enumerate(file_set.read_schemas(stored_format is None))
        ]
        return _combine_files(file_set, files, stored_format)
    except BaseException:
        file_set.close()
        raise


def _combine_files(
    file_set: FileSet, files: list[File], stored_format: int | None
) -> CombinedDataset:
    options = file_set.options
    compares_copies, is_checked = stored_format != 1, stored_format is None
    concat_dim = options.concat_dim
    attributes = files[0].schema.attrs
    sizes: dict[Hashable, int] = {}
    if len(files) > 1 and (sizes := _place_subdomains(files)):
        attributes = {k: v for k, v in attributes.items() if not k.startswith(SUBDOMAIN_PREFIX)}
    placement_errors = _find_unplaced_subdomains(files, sizes) if is_checked else {}
    variables: dict[Hashable, xr.Variable] = {}
    for dimension in dict.fromkeys(name for file in files for name in file.schema.sizes):
        if dimension != concat_dim and dimension not in sizes:
            members = [file for file in files if dimension in file.schema.sizes]
            if (coordinate := _place_by_coordinate(members, dimension)) is not None:
                variables[dimension] = coordinate
            sizes[dimension] = variables.get(dimension, members[0].schema).sizes[dimension]
    is_new_dimension = all(concat_dim not in file.schema.sizes for file in files)
    unconfirmed = None
    conflict_remedy = "select fewer files or variables, or use drop_variables"
    if concat_dim is None:
        conflict_remedy = f"pass concat_dim, {conflict_remedy}"
    else:
        members, sizes[concat_dim] = place_files(
            files, concat_dim, options.share_index is not False, stored_format
        )
        if is_checked:
            unconfirmed = check_placement(file_set, members, concat_dim, options.share_index)

    members_by_name = defaultdict(list)
    for file in files:
        for name in file.schema.variables:
            members_by_name[name].append(file)
    coordinate_names = {name for file in files for name in file.schema.coords}
    arrays, variable_errors = {}, {}
    tables: dict[Hashable, TileTable] = {}
    for name, members in members_by_name.items():
        if name in variables:
            try:
                _check_attributes(members, name)
            except InvalidRequestError as error:
                variable_errors[name] = str(error)
            continue
        dimensions = members[0].schema.variables[name].dims
        is_coordinate = name in coordinate_names and name != concat_dim
        if concat_dim is not None and is_new_dimension and not is_coordinate:
            dimensions = (concat_dim, *dimensions)
        shape, first = tuple(sizes[item] for item in dimensions), members[0].schema.variables[name]
        try:
            _check_attributes(members, name)
            if is_checked:
                _check_enumerations(members, name)
            dtype = _find_dtype(members, name)
        except InvalidRequestError as error:
            if dimensions == (name,):
                raise
            variable_errors[name], tiled_members, dtype = str(error), [], first.dtype
        else:
            tiled_members = members
        key = dimensions, tuple(file.number for file in tiled_members)
        if key not in tables:
            tables[key] = _build_tiles(tiled_members, dimensions)
        chunks = tuple(members[0].source.encoded.arrays[name].chunk_shape[: len(first.dims)])
        chunks = (1,) * (len(shape) - len(chunks)) + chunks
        arrays[name] = TiledArray(
            file_set, name, shape, dtype, tables[key], chunks, conflict_remedy
        )
        values = wrap_array(arrays[name])
        variables[name] = xr.Variable(dimensions, values, *_combine_metadata(members, name))
    dataset = xr.Dataset({name: variables[name] for name in members_by_name}, attrs=attributes)
    dataset = dataset.set_coords(coordinate_names)
    dataset.encoding = dict(files[0].schema.encoding)
    if concat_dim is not None and is_new_dimension:
        # NetCDF-3 allows only the first dimension of a variable to be unlimited.
        dataset.encoding.pop("unlimited_dims", None)
    errors = placement_errors, variable_errors, unconfirmed
    mixed_names = [name for name, item in members_by_name.items() if _has_mixed_range(item, name)]
    return CombinedDataset(file_set, dataset, arrays, compares_copies, *errors, mixed_names)


def _index_variable(variable: xr.Variable, key: Sequence[Indexes | int]) -> xr.Variable:
    """Returns the outer selection `key` of `variable` without loading it."""
    selected = rename_axes(variable)[
        tuple(item if isinstance(item, int) else convert_to_indexer(item) for item in key)
    ]
    selected.dims = [
        d for d, item in zip(variable.dims, key, strict=True) if not isinstance(item, int)
    ]
    return selected


def _place_subdomains(files: list[File]) -> dict[Hashable, int]:
    """Places the files that NEMO writes for each rank, and returns the global sizes."""
    sizes: dict[Hashable, int] = {}
    for file in files:
        fields = [
            np.ravel(file.schema.attrs.get(SUBDOMAIN_PREFIX + name, default)).tolist()
            for name, default in (
                ("position_first", []),
                ("size_local", []),
                ("size_global", []),
                ("halo_size_start", [0, 0]),
                ("halo_size_end", [0, 0]),
            )
        ]
        for axis, first, length, size, start_halo, end_halo in zip("xy", *fields, strict=False):
            for dimension, actual_length in file.schema.sizes.items():
                if str(dimension).partition("_")[0] == axis and actual_length == length:
                    origin = first - 1
                    extent = range(origin + start_halo, origin + length - end_halo)
                    file.placements[dimension] = Placement(origin, extent)
                    if sizes.setdefault(dimension, size) != size:
                        raise InvalidRequestError(
                            f"{file.url} has the global size {size} for dimension {dimension!r}; "
                            f"an earlier file has {sizes[dimension]}"
                        )
    return sizes


def _find_unplaced_subdomains(
    files: list[File], sizes: Mapping[Hashable, int]
) -> dict[tuple[int, Hashable], str]:
    """Returns an error message for each file with an unknown part of a dimension in `sizes`."""
    return {
        (file.number, dimension): f"dimension {dimension!r} of {file.url} has length {length}; "
        f"expected the global size {size} or its {SUBDOMAIN_PREFIX}size_local"
        for file in files
        for dimension, size in sizes.items()
        if (length := file.schema.sizes.get(dimension, size)) != size
        and dimension not in file.placements
    }


def _place_by_coordinate(files: list[File], dimension: Hashable) -> xr.Variable | None:
    """Places `files` along `dimension`, and returns its whole coordinate if it has one."""
    first = files[0]
    if any(dimension not in file.schema.xindexes for file in files):
        for file in files:
            if file.schema.sizes[dimension] != first.schema.sizes[dimension]:
                raise InvalidRequestError(
                    f"dimension {dimension!r} has no coordinate, and its length differs between "
                    f"{first.url} and {file.url}; pass concat_dim={dimension!r}"
                )
        return None
    variables = [file.source.get_variable(dimension) for file in files]
    first_index = variables[0].to_index()
    others = {id(item): item for item in variables if item is not variables[0]}.values()
    if all(item.to_index().equals(first_index) for item in others):
        return variables[0]
    _check_attributes(files, dimension)
    coordinates = [variable.values for variable in variables]
    find_common_dtype(str(dimension), [values.dtype for values in coordinates])
    union = np.unique(np.concatenate(coordinates))
    is_descending = any(len(values) > 1 and values[0] > values[-1] for values in coordinates)
    for file, values in zip(files, coordinates, strict=True):
        positions = np.searchsorted(union, values)
        positions = len(union) - 1 - positions if is_descending else positions
        if np.any(np.diff(positions) != 1):
            raise InvalidRequestError(
                f"coordinate {dimension!r} of {file.url} is not a consecutive part of the sorted "
                f"values of all files; pass concat_dim={dimension!r} to join them in their order"
            )
        origin = int(positions[0]) if len(values) else 0
        file.placements[dimension] = Placement(origin, range(origin, origin + len(values)))
    union = union[::-1] if is_descending else union
    return xr.Variable([dimension], union, *_combine_metadata(files, dimension))


def _build_tiles(files: list[File], dimensions: tuple[Hashable, ...]) -> TileTable:
    bounds = np.zeros((len(files), 3, len(dimensions)), np.intp)
    for axis, dimension in enumerate(dimensions if files else ()):
        bounds[:, :, axis] = [
            (0, 0, file.schema.sizes[dimension])
            if (item := file.placements.get(dimension)) is None
            else (item.origin, item.extent.start, item.extent.stop)
            for file in files
        ]
    return TileTable(np.array([file.number for file in files], np.intp), bounds)


def _list_distinct_schemas(files: list[File], name: Hashable) -> list[tuple[File, VariableSchema]]:
    """Returns each schema of the variable `name` with the first of the `files` that share it."""
    items: dict[int, tuple[File, VariableSchema]] = {}
    for file in files:
        if id(schema := file.schema.variables[name]) not in items:
            items[id(schema)] = file, schema
    return list(items.values())


def _find_dtype(files: list[File], name: Hashable) -> np.dtype[Any]:
    """Fails unless the variable `name` has the same dimensions and similar types in all `files`."""
    items = _list_distinct_schemas(files, name)
    for file, schema in items:
        if schema.dims != (expected_dimensions := items[0][1].dims):
            raise InvalidRequestError(
                f"variable {name!r} has the dimensions {schema.dims} in {file.url}, but "
                f"{expected_dimensions} in {files[0].url}; read those files separately"
            )
    return find_common_dtype(str(name), [schema.dtype for _, schema in items])


def _check_attributes(files: list[File], name: Hashable) -> None:
    """Fails unless the values of the variable `name` have one meaning in all `files`."""
    first = files[0].schema.variables[name].attrs
    for file, schema in _list_distinct_schemas(files, name)[1:]:
        attributes = schema.attrs
        if key := _find_difference(first, attributes, _VALUE_ATTRIBUTES):
            raise InvalidRequestError(
                f"variable {name!r} has {key}={attributes.get(key)!r} in {file.url}, but "
                f"{first.get(key)!r} in {files[0].url}; read those files separately, or pass "
                f"drop_variables={name!r}"
            )


def _check_enumerations(files: list[File], name: Hashable) -> None:
    """Fails if a stored number of the variable `name` has two names in `files`."""
    labels: dict[int, str] = {}
    for file, schema in _list_distinct_schemas(files, name):
        metadata = getattr(schema.encoding.get("dtype"), "metadata", None) or {}
        for label, number in metadata.get("enum", {}).items():
            if labels.setdefault(number, label) != label:
                raise InvalidRequestError(
                    f"the value {number} of variable {name!r} means {label!r} in {file.url}, but "
                    f"{labels[number]!r} in an earlier file; read those files separately, or pass "
                    f"drop_variables={name!r}"
                )


def _has_mixed_range(files: list[File], name: Hashable) -> bool:
    first, *others = (schema.attrs for _, schema in _list_distinct_schemas(files, name))
    return any(_find_difference(first, attributes, RANGE_ATTRIBUTES) for attributes in others)


def _combine_metadata(files: list[File], name: Hashable) -> tuple[dict[Any, Any], dict[Any, Any]]:
    """Returns the attributes of a variable, and its encoding if that suits all `files`."""
    first, *others = (schema for _, schema in _list_distinct_schemas(files, name))
    keys = (*_VALUE_ATTRIBUTES, "dtype")
    is_common = not any(_find_difference(first.encoding, item.encoding, keys) for item in others)
    return first.attrs, first.encoding if is_common else {}


def _find_difference(
    left: Mapping[Any, Any], right: Mapping[Any, Any], keys: Sequence[str]
) -> str | None:
    for key in keys:
        # Unlike a comparison of the values, this one takes NaN as equal to itself.
        texts = {str(left.get(key)), str(right.get(key))}
        if len(texts) > 1 and (key != "units" or len(set(map(normalize_units, texts))) > 1):
            return key
    return None

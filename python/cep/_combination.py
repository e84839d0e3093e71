"""Opens one or several files, and arranges their variables as one dataset that loads on demand."""

import itertools
from collections import defaultdict
from collections.abc import Container, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from xarray.core import indexing

from cep._concatenation import SUBDOMAIN_PREFIX, File, Placement, place_files
from cep._coordinates import DimensionIndexes, find_indexes
from cep._formats import open_encoded_dataset
from cep._indexes import Indexes, convert_to_indexer
from cep._shared_indexes import UnconfirmedPlacement, check_placement
from cep._storage import Storage
from cep._tiles import ArrayRequest, Tile, TiledArray, find_common_dtype, list_selected_tiles
from cep._times import decode_dataset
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


@dataclass
class DatasetOptions:
    """The arguments of `read_dataset` that say which files form a dataset, and how."""

    urls: list[str]
    group: str | None
    concat_dim: str | None
    share_index: bool | str | None
    decode_options: Mapping[str, Any]

    def __post_init__(self) -> None:
        if not isinstance(self.share_index, bool | str | None):
            raise TypeError(f"share_index is {self.share_index!r}; expected a bool or a name")
        if self.share_index is not None and self.concat_dim is None:
            raise InvalidRequestError(f"share_index={self.share_index!r} needs concat_dim")


class CombinedDataset(NamedTuple):
    """A decoded `dataset`. Each variable without an index takes its values from `arrays`."""

    dataset: xr.Dataset
    arrays: Mapping[Hashable, TiledArray]
    compares_copies: bool
    placement_errors: Mapping[tuple[str, Hashable], str]
    """Why the position of a file along a dimension is unknown, by its URL and that dimension."""
    variable_errors: Mapping[Hashable, str]
    """Why the files of a variable cannot be combined. Only a selection that has it fails."""
    unconfirmed_placement: UnconfirmedPlacement | None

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
                return variable
            array = self._select_copies(name, self._rank_files(names, indexes, [name]))
            array = replace(array, gap_cause="sel needs all of its values, so use isel")
            key = list(map(range, array.shape))
            self._check_placements((array, key), variable.dims)
            return variable.copy(deep=False, data=array.load_values([*key]))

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
        subset = _build_dataset(variables, requests.keys(), dataset.attrs)
        subset = subset.set_coords(list(dataset.coords))
        subset.encoding = dict(dataset.encoding)
        if "unlimited_dims" in subset.encoding:
            subset.encoding["unlimited_dims"] = (
                subset.sizes.keys() & subset.encoding["unlimited_dims"]
            )
        return subset, requests

    def _check_variable(self, name: Hashable) -> None:
        if message := self.variable_errors.get(name):
            raise InvalidRequestError(message)

    def _check_placements(self, request: ArrayRequest, dimensions: Sequence[Hashable]) -> None:
        tiles = list_selected_tiles([request]) if self.placement_errors else []
        for tile, dimension in itertools.product(tiles, dimensions):
            if message := self.placement_errors.get((tile.url, dimension)):
                raise InvalidRequestError(message)

    def _rank_files(
        self, names: list[str] | None, indexes: DimensionIndexes, coordinates: Iterable[Hashable]
    ) -> dict[str, int]:
        """Returns 2 for each URL with selected data, and 1 for the others with such a variable.

        Fails if the former lacks one of `coordinates` that another file of its variable has.
        """
        requests = [
            (self.arrays[name], _build_key(self.dataset.variables[name], indexes))
            for name in self.select_variables(names).data_vars
        ]
        for name in sorted(coordinates, key=str) if self.compares_copies else ():
            _check_coordinate_files(self.arrays[name], requests)
        ranks = {tile.url: 1 for array, _ in requests for tile in array.tiles}
        return ranks | {tile.url: 2 for tile in list_selected_tiles(requests)}

    def _select_copies(self, name: Hashable, ranks: Mapping[str, int]) -> TiledArray:
        """Limits each extent of a coordinate to its files of the highest rank, which must agree."""
        array = self.arrays[name]
        if name not in self.dataset.coords:
            return array
        copies_by_extent = defaultdict(list)
        for tile in array.tiles:
            copies_by_extent[tile.extent].append(tile)
        tiles = []
        for copies in copies_by_extent.values():
            rank = max(ranks.get(tile.url, 0) for tile in copies)
            selected = [tile for tile in copies if ranks.get(tile.url, 0) == rank]
            tiles += selected if self.compares_copies else copies[: 1 if array.shape else None]
        return replace(array, tiles=tiles)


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


def _check_coordinate_files(coordinate: TiledArray, requests: Iterable[ArrayRequest]) -> None:
    urls = {tile.url for tile in coordinate.tiles}
    for array, key in requests:
        if len({tile.url in urls for tile in array.tiles}) == 1:
            continue
        for tile in list_selected_tiles([(array, key)]):
            if tile.url not in urls:
                raise InvalidRequestError(
                    f"{tile.url} lacks coordinate {coordinate.name!r}, which other files of "
                    f"{array.name!r} have; pass it in drop_variables, or select fewer files"
                )


def _build_key(variable: xr.Variable, indexes: DimensionIndexes) -> list[Indexes | int]:
    return [
        indexes.get(dimension, range(length))
        for dimension, length in zip(variable.dims, variable.shape, strict=True)
    ]


def expand_iterators(decode_options: Mapping[str, Any]) -> dict[str, Any]:
    """Turns each iterator into a list, since the first file would exhaust it."""
    return {k: list(v) if isinstance(v, Iterator) else v for k, v in decode_options.items()}


@contextmanager
def open_combined_dataset(
    storage: Storage, options: DatasetOptions, stored_format: int | None = None
) -> Iterator[CombinedDataset]:
    """Decodes each file by its own attributes, and then places it among the others.

    `stored_format` is that of an existing download, which has passed the checks of its release and
    opens without any. Format 1 has one copy of each coordinate.
    """
    decode_options = expand_iterators(options.decode_options)
    with ExitStack() as stack:
        files, group = [], (options.group or "").strip("/")
        for url in options.urls:
            encoded = stack.enter_context(open_encoded_dataset(storage, url, group))
            dataset = (
                decode_dataset(url, encoded, decode_options)
                if stored_format is None
                else xr.decode_cf(encoded, **decode_options)
            )
            files.append(File(url, dataset, encoded.arrays, {}))
            if len(options.urls) > 1:
                encoded.release_handle()
        yield _combine_files(storage, files, options, stored_format)


def _combine_files(
    storage: Storage, files: list[File], options: DatasetOptions, stored_format: int | None
) -> CombinedDataset:
    compares_copies, is_checked = stored_format != 1, stored_format is None
    concat_dim = options.concat_dim
    attributes = files[0].dataset.attrs
    sizes: dict[Hashable, int] = {}
    if len(files) > 1 and (sizes := _place_subdomains(files)):
        attributes = {k: v for k, v in attributes.items() if not k.startswith(SUBDOMAIN_PREFIX)}
    placement_errors = _find_unplaced_subdomains(files, sizes) if is_checked else {}
    variables: dict[Hashable, xr.Variable] = {}
    for dimension in dict.fromkeys(name for file in files for name in file.dataset.sizes):
        if dimension != concat_dim and dimension not in sizes:
            members = [file for file in files if dimension in file.dataset.sizes]
            if (coordinate := _place_by_coordinate(members, dimension)) is not None:
                variables[dimension] = coordinate
            sizes[dimension] = variables.get(dimension, members[0].dataset).sizes[dimension]
    is_new_dimension = all(concat_dim not in file.dataset.sizes for file in files)
    unconfirmed = None
    conflict_remedy = "select fewer files or variables, or use drop_variables"
    if concat_dim is None:
        conflict_remedy = f"pass concat_dim, {conflict_remedy}"
    else:
        members, sizes[concat_dim] = place_files(
            files, concat_dim, options.share_index is not False, stored_format
        )
        if is_checked:
            unconfirmed = check_placement(storage, members, concat_dim, options.share_index)

    members_by_name = defaultdict(list)
    for file in files:
        for name in file.dataset.variables:
            members_by_name[name].append(file)
    coordinate_names = {name for file in files for name in file.dataset.coords}
    arrays, variable_errors = {}, {}
    for name, members in members_by_name.items():
        if name in variables:
            try:
                _check_attributes(members, name)
            except InvalidRequestError as error:
                variable_errors[name] = str(error)
            continue
        dimensions = members[0].dataset.variables[name].dims
        is_coordinate = name in coordinate_names and name != concat_dim
        if concat_dim is not None and is_new_dimension and not is_coordinate:
            dimensions = (concat_dim, *dimensions)
        shape, first = tuple(sizes[item] for item in dimensions), members[0].dataset.variables[name]
        try:
            _check_attributes(members, name)
            tiles = _build_tiles(members, name, dimensions)
            dtype = find_common_dtype(str(name), [tile.decoded.dtype for tile in tiles])
        except InvalidRequestError as error:
            if dimensions == (name,):
                raise
            variable_errors[name], tiles, dtype = str(error), [], first.dtype
        arrays[name] = TiledArray(storage, str(name), shape, dtype, tiles, "", conflict_remedy)
        values = indexing.LazilyIndexedArray(arrays[name])
        variables[name] = xr.Variable(dimensions, values, *_combine_metadata(members, name))
    dataset = xr.Dataset({name: variables[name] for name in members_by_name}, attrs=attributes)
    dataset = dataset.set_coords(coordinate_names)
    dataset.encoding = dict(files[0].dataset.encoding)
    if concat_dim is not None and is_new_dimension:
        # NetCDF-3 allows only the first dimension of a variable to be unlimited.
        dataset.encoding.pop("unlimited_dims", None)
    return CombinedDataset(
        dataset, arrays, compares_copies, placement_errors, variable_errors, unconfirmed
    )


def _index_variable(variable: xr.Variable, key: Sequence[Indexes | int]) -> xr.Variable:
    """Returns the outer selection `key` of `variable` without loading it."""
    selected = _rename_axes(variable)[
        tuple(item if isinstance(item, int) else convert_to_indexer(item) for item in key)
    ]
    selected.dims = [
        d for d, item in zip(variable.dims, key, strict=True) if not isinstance(item, int)
    ]
    return selected


def _rename_axes(variable: xr.Variable) -> xr.Variable:
    """Gives each axis a name of its own. xarray cannot index a dimension that is repeated."""
    renamed = variable.to_base_variable()
    renamed.dims = tuple(f"axis_{axis}" for axis in range(variable.ndim))
    return renamed


def _place_subdomains(files: list[File]) -> dict[Hashable, int]:
    """Places the files that NEMO writes for each rank, and returns the global sizes."""
    sizes: dict[Hashable, int] = {}
    for file in files:
        fields = [
            np.ravel(file.dataset.attrs.get(SUBDOMAIN_PREFIX + name, default)).tolist()
            for name, default in (
                ("position_first", []),
                ("size_local", []),
                ("size_global", []),
                ("halo_size_start", [0, 0]),
                ("halo_size_end", [0, 0]),
            )
        ]
        for axis, first, length, size, start_halo, end_halo in zip("xy", *fields, strict=False):
            for dimension, actual_length in file.dataset.sizes.items():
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
) -> dict[tuple[str, Hashable], str]:
    """Returns an error message for each file with an unknown part of a dimension in `sizes`."""
    return {
        (file.url, dimension): f"dimension {dimension!r} of {file.url} has length {length}; "
        f"expected the global size {size} or its {SUBDOMAIN_PREFIX}size_local"
        for file in files
        for dimension, size in sizes.items()
        if (length := file.dataset.sizes.get(dimension, size)) != size
        and dimension not in file.placements
    }


def _place_by_coordinate(files: list[File], dimension: Hashable) -> xr.Variable | None:
    """Places `files` along `dimension`, and returns its whole coordinate if it has one."""
    first = files[0]
    if any(dimension not in file.dataset.xindexes for file in files):
        for file in files:
            if file.dataset.sizes[dimension] != first.dataset.sizes[dimension]:
                raise InvalidRequestError(
                    f"dimension {dimension!r} has no coordinate, and its length differs between "
                    f"{first.url} and {file.url}; pass concat_dim={dimension!r}"
                )
        return None
    indexes = [file.dataset.get_index(dimension) for file in files]
    if all(index.equals(indexes[0]) for index in indexes[1:]):
        return first.dataset.variables[dimension]
    _check_attributes(files, dimension)
    coordinates = [file.dataset.variables[dimension].values for file in files]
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


def _build_tiles(files: list[File], name: Hashable, dimensions: tuple[Hashable, ...]) -> list[Tile]:
    tiles = []
    expected_dimensions = files[0].dataset.variables[name].dims
    for file in files:
        decoded = file.dataset.variables[name]
        if decoded.dims != expected_dimensions:
            raise InvalidRequestError(
                f"variable {name!r} has the dimensions {decoded.dims} in {file.url}, but "
                f"{expected_dimensions} in {files[0].url}; read those files separately"
            )
        placements = [
            file.placements.get(dimension) or Placement(0, range(file.dataset.sizes[dimension]))
            for dimension in dimensions
        ]
        origin, extent = tuple(p.origin for p in placements), tuple(p.extent for p in placements)
        encoded = None if name in file.dataset.xindexes else file.arrays[name]
        tiles.append(Tile(file.url, _rename_axes(decoded), encoded, origin, extent))
    return tiles


def _check_attributes(files: list[File], name: Hashable) -> None:
    """Fails unless the values of the variable `name` have one meaning in all `files`."""
    first = files[0].dataset.variables[name].attrs
    for file in files[1:]:
        attributes = file.dataset.variables[name].attrs
        if key := _find_difference(first, attributes, _VALUE_ATTRIBUTES):
            raise InvalidRequestError(
                f"variable {name!r} has {key}={attributes.get(key)!r} in {file.url}, but "
                f"{first.get(key)!r} in {files[0].url}; read those files separately, or pass "
                f"drop_variables={name!r}"
            )


def _combine_metadata(files: list[File], name: Hashable) -> tuple[dict[Any, Any], dict[Any, Any]]:
    """Returns the attributes of a variable, and its encoding if that suits all `files`."""
    first, *others = (file.dataset.variables[name] for file in files)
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

"""Opens one or several files, and arranges their variables as one dataset that loads on demand."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from xarray.core import indexing

from cep._coordinates import DimensionIndexes
from cep._formats import EncodedArray, open_encoded_dataset
from cep._indexes import Indexes, convert_to_indexer
from cep._storage import Storage
from cep._tiles import ArrayRequest, Tile, TiledArray, find_common_dtype
from cep.errors import InvalidRequestError

# The attributes that give a stored value its meaning.
_VALUE_ATTRIBUTES = (
    "units",
    "calendar",
    "scale_factor",
    "add_offset",
    "_FillValue",
    "missing_value",
)
# NEMO and XIOS describe the subdomain of a rank in global attributes, with the x axis first.
_SUBDOMAIN_PREFIX = "DOMAIN_"


class CombinedDataset(NamedTuple):
    """A decoded `dataset`. Each variable without an index takes its values from `arrays`."""

    dataset: xr.Dataset
    arrays: Mapping[Hashable, TiledArray]

    def select_variables(self, names: list[str] | None) -> xr.Dataset:
        """Returns the variables `names` with their coordinates. None stands for all."""
        if names is None:
            return self.dataset
        try:
            return self.dataset[names]
        except KeyError as error:
            known_names = list(self.dataset.variables)
            raise KeyError(f"variables names {error}; the dataset has {known_names}") from None

    def select_subset(
        self, names: list[str] | None, indexes: DimensionIndexes
    ) -> tuple[xr.Dataset, dict[Hashable, ArrayRequest]]:
        """Returns the variables `names` at `indexes`, and what each of them has yet to load."""
        dataset = self.select_variables(names)
        variables = {}
        requests: dict[Hashable, ArrayRequest] = {}
        for name, variable in dataset.variables.items():
            key = [
                indexes.get(dimension, range(length))
                for dimension, length in zip(variable.dims, variable.shape, strict=True)
            ]
            variables[name] = _index_variable(variable, key)
            if name not in dataset.xindexes:
                requests[name] = self.arrays[name], key
        subset = xr.Dataset(variables, attrs=dataset.attrs).set_coords(list(dataset.coords))
        subset.encoding = dataset.encoding
        return subset, requests


class _Placement(NamedTuple):
    """The index of a file's first element along a dimension, and the indexes that it supplies."""

    origin: int
    extent: range


class _File(NamedTuple):
    url: str
    dataset: xr.Dataset
    arrays: Mapping[Hashable, EncodedArray]
    placements: dict[Hashable, _Placement]
    """The dimensions of which the file may have only a part."""


@contextmanager
def open_combined_dataset(
    storage: Storage,
    urls: Sequence[str],
    group: str | None,
    concat_dim: str | None,
    decode_options: Mapping[str, Any],
) -> Iterator[CombinedDataset]:
    """Decodes each file by its own attributes, and then places it among the others."""
    with ExitStack() as stack:
        files, group = [], (group or "").strip("/")
        for url in urls:
            encoded = stack.enter_context(open_encoded_dataset(storage, url, group))
            files.append(_File(url, xr.decode_cf(encoded, **decode_options), encoded.arrays, {}))
            if len(urls) > 1:
                encoded.release_handle()
        yield _combine_files(storage, files, concat_dim)


def _combine_files(storage: Storage, files: list[_File], concat_dim: str | None) -> CombinedDataset:
    attributes = files[0].dataset.attrs
    sizes: dict[Hashable, int] = {}
    if len(files) > 1 and (sizes := _place_subdomains(files)):
        attributes = {k: v for k, v in attributes.items() if not k.startswith(_SUBDOMAIN_PREFIX)}
    variables: dict[Hashable, xr.Variable] = {}
    for dimension in dict.fromkeys(name for file in files for name in file.dataset.sizes):
        if dimension != concat_dim and dimension not in sizes:
            members = [file for file in files if dimension in file.dataset.sizes]
            if (coordinate := _place_by_coordinate(members, dimension)) is not None:
                variables[dimension] = coordinate
            sizes[dimension] = variables.get(dimension, members[0].dataset).sizes[dimension]
    is_new_dimension = all(concat_dim not in file.dataset.sizes for file in files)
    if concat_dim is not None:
        sizes[concat_dim] = _place_in_order(files, concat_dim)

    members_by_name = defaultdict(list)
    for file in files:
        for name in file.dataset.variables:
            members_by_name[name].append(file)
    coordinate_names = {name for file in files for name in file.dataset.coords}
    arrays = {}
    for name, members in members_by_name.items():
        if name in variables:
            continue
        dimensions = members[0].dataset.variables[name].dims
        is_coordinate = name in coordinate_names and name != concat_dim
        if concat_dim is not None and is_new_dimension and not is_coordinate:
            dimensions = (concat_dim, *dimensions)
        # Each file repeats the grid, which can be as large as its data, so only one copy is read.
        tiles = _build_tiles(members, name, dimensions, is_coordinate and bool(dimensions))
        dtype = find_common_dtype(str(name), [tile.decoded.dtype for tile in tiles])
        shape = tuple(sizes[dimension] for dimension in dimensions)
        arrays[name] = TiledArray(storage, str(name), shape, dtype, tiles)
        values = indexing.LazilyIndexedArray(arrays[name])
        variables[name] = xr.Variable(dimensions, values, *_combine_metadata(members, name))
    dataset = xr.Dataset({name: variables[name] for name in members_by_name}, attrs=attributes)
    dataset = dataset.set_coords(coordinate_names)
    dataset.encoding = files[0].dataset.encoding
    return CombinedDataset(dataset, arrays)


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


def _place_subdomains(files: list[_File]) -> dict[Hashable, int]:
    """Places the files that NEMO writes for each rank, and returns the global sizes."""
    sizes: dict[Hashable, int] = {}
    for file in files:
        fields = [
            np.ravel(file.dataset.attrs.get(_SUBDOMAIN_PREFIX + name, default)).tolist()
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
                    file.placements[dimension] = _Placement(origin, extent)
                    if sizes.setdefault(dimension, size) != size:
                        raise InvalidRequestError(
                            f"{file.url} has the global size {size} for dimension {dimension!r}; "
                            f"an earlier file has {sizes[dimension]}"
                        )
    return sizes


def _place_by_coordinate(files: list[_File], dimension: Hashable) -> xr.Variable | None:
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
    metadata = _combine_metadata(files, dimension)
    indexes = [file.dataset.get_index(dimension) for file in files]
    if all(index.equals(indexes[0]) for index in indexes[1:]):
        return first.dataset.variables[dimension]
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
        file.placements[dimension] = _Placement(origin, range(origin, origin + len(values)))
    return xr.Variable([dimension], union[::-1] if is_descending else union, *metadata)


def _place_in_order(files: list[_File], dimension: str) -> int:
    """Appends each file to those with the same subdomain and variables. Returns the length."""
    lengths: Counter[Hashable] = Counter()
    for file in files:
        series = (frozenset(file.placements.items()), frozenset(file.dataset.data_vars))
        origin = lengths[series]
        lengths[series] += file.dataset.sizes.get(dimension, 1)
        file.placements[dimension] = _Placement(origin, range(origin, lengths[series]))
    return max(lengths.values())


def _build_tiles(
    files: list[_File], name: Hashable, dimensions: tuple[Hashable, ...], skips_copies: bool
) -> list[Tile]:
    tiles: dict[Hashable, Tile] = {}
    expected_dimensions = files[0].dataset.variables[name].dims
    for index, file in enumerate(files):
        decoded = file.dataset.variables[name]
        if decoded.dims != expected_dimensions:
            raise InvalidRequestError(
                f"variable {name!r} has the dimensions {decoded.dims} in {file.url}, but "
                f"{expected_dimensions} in {files[0].url}"
            )
        placements = [
            file.placements.get(dimension) or _Placement(0, range(file.dataset.sizes[dimension]))
            for dimension in dimensions
        ]
        origin, extent = tuple(p.origin for p in placements), tuple(p.extent for p in placements)
        encoded = None if name in file.dataset.xindexes else file.arrays[name]
        tile = Tile(file.url, _rename_axes(decoded), encoded, origin, extent)
        tiles.setdefault(extent if skips_copies else index, tile)
    return list(tiles.values())


def _combine_metadata(files: list[_File], name: Hashable) -> tuple[dict[Any, Any], dict[Any, Any]]:
    """Returns the attributes of a variable, and its encoding if that suits all `files`."""
    first = files[0].dataset.variables[name]
    encoding = first.encoding
    for file in files[1:]:
        variable = file.dataset.variables[name]
        if key := _find_difference(first.attrs, variable.attrs, _VALUE_ATTRIBUTES):
            raise InvalidRequestError(
                f"variable {name!r} has {key}={variable.attrs.get(key)!r} in {file.url}, but "
                f"{first.attrs.get(key)!r} in {files[0].url}"
            )
        if _find_difference(first.encoding, variable.encoding, (*_VALUE_ATTRIBUTES, "dtype")):
            encoding = {}
    return first.attrs, encoding


def _find_difference(
    left: Mapping[Any, Any], right: Mapping[Any, Any], keys: Sequence[str]
) -> str | None:
    # Unlike a comparison of the values, this one takes NaN as equal to itself.
    return next((key for key in keys if str(left.get(key)) != str(right.get(key))), None)

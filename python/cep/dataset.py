"""Reads variables and coordinate ranges of NetCDF files or a Zarr group."""

# The options of `xarray.decode_cf` are passed through.
# ruff: noqa: ANN401

import glob
import itertools
import operator
import os
from collections.abc import Generator, Hashable, Iterable, Mapping
from pathlib import Path
from typing import Any

import xarray as xr

from cep._arguments import PathArgument, expand_path, is_latest, join_url, split_url
from cep._blocks import load_blocks, split_indexes
from cep._combination import combine_files
from cep._files import DatasetOptions, FileSet, VariableSchema
from cep._globs import check_order, sort_paths
from cep._iterator import BlockIterator
from cep._lazy import LazyArray, SelectedArray
from cep._monitor import monitor_availability
from cep._reads import PendingRead
from cep._saved import load_dataset, save_dataset
from cep._storage import ClusterStorage
from cep._tiles import list_tile_selections, load_arrays
from cep.errors import InvalidRequestError, PathNotFoundError
from cep.filesystem import CepFileSystem, get_shared_filesystem


def read_dataset(
    url: str | Iterable[str],
    variables: str | Iterable[str] | None = None,
    *,
    sel: Mapping[str, Any] | None = None,
    isel: Mapping[str, Any] | None = None,
    method: str | None = None,
    tolerance: object = None,
    group: str | None = None,
    concat_dim: str | None = None,
    share_index: bool | str | None = None,
    config: PathArgument | None = None,
    storage_options: Mapping[str, Any] | None = None,
    **decode_options: Any,
) -> xr.Dataset:
    """Returns `dataset.sel(sel).isel(isel)[variables]` in memory.

    After the metadata and the coordinates, it transfers only the selected elements of uncompressed
    variables, and only the chunks that contain them otherwise.

    Args:
        url: A NetCDF file or a Zarr group, as `cep://NAME@VERSION/path`, or a glob or list of
            several. Their coordinates determine how they are combined.
        variables: The variables to read, with their coordinates. The default is all.
        sel: A value, a list or an inclusive slice for each coordinate. A slice of longitudes runs
            eastward modulo a full circle, so it may cross the boundary of the grid. Slices of
            curvilinear coordinates select each row and column that has a point in all of them.
        isel: An index, a list or a slice for each of some other dimensions. In both, a
            `DataArray` with dimensions of its own selects points, as in xarray.
        method: How the values and lists in `sel` match, such as `"nearest"`, as in xarray.
        tolerance: The largest distance that `method` accepts.
        group: The path of a group within each file. The default is the root group.
        concat_dim: An existing or new dimension along which the files follow in their order.
        share_index: Whether files for different variables or subdomains share indexes of
            `concat_dim`. By default, a coordinate or a time must confirm that. Pass the name of a
            variable or global attribute that identifies each index, True if no file is missing,
            or False to give each file indexes of its own.
        config: The cluster's configuration file. The default is `$CEP_CONFIG`.
        storage_options: The keyword arguments of `cep.Client`, such as `wait_for_holders`.
        decode_options: The options of `xarray.decode_cf`, such as `decode_times=False`.
    """
    with DatasetReader(
        url,
        group=group,
        concat_dim=concat_dim,
        share_index=share_index,
        config=config,
        storage_options=storage_options,
        **decode_options,
    ) as reader:
        return reader.read(variables, sel=sel, isel=isel, method=method, tolerance=tolerance)


class DatasetReader:
    """An open dataset, for many selections that share one read of the metadata and coordinates.

    The arguments are those of `read_dataset`. Threads may share it, and it can be pickled, forked
    and saved. A copy opens only the files that it reads.
    """

    def __init__(
        self,
        url: str | Iterable[str],
        *,
        group: str | None = None,
        concat_dim: str | None = None,
        share_index: bool | str | None = None,
        config: PathArgument | None = None,
        storage_options: Mapping[str, Any] | None = None,
        **decode_options: Any,
    ) -> None:
        filesystem = get_shared_filesystem(config, storage_options)
        is_ordered = concat_dim is not None
        urls = expand_urls(filesystem, list_urls(url, is_ordered), is_ordered)
        options = DatasetOptions(urls, group, concat_dim, share_index, decode_options)
        self._combined = combine_files(FileSet(ClusterStorage(filesystem.client), options))

    @classmethod
    def load(
        cls,
        path: PathArgument,
        *,
        config: PathArgument | None = None,
        storage_options: Mapping[str, Any] | None = None,
    ) -> "DatasetReader":
        """Returns the reader that `save` has written to the local file `path`.

        It runs no code from that file. It raises `InvalidRequestError` if the file is damaged, or
        if one of its versions has another digest in this cluster.
        """
        storage = ClusterStorage(get_shared_filesystem(config, storage_options).client)
        reader = cls.__new__(cls)
        reader._combined = load_dataset(storage, Path(expand_path(path)))
        return reader

    def save(self, path: PathArgument) -> None:
        """Writes the metadata, the indexes and the digests of the versions to the file `path`."""
        save_dataset(self._combined, Path(expand_path(path)))

    def close(self) -> None:
        """Frees the handles of the files."""
        self._combined.files.close()

    def __enter__(self) -> "DatasetReader":  # noqa: PYI034
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def __dask_tokenize__(self) -> object:
        return type(self).__name__, self._combined.files.__dask_tokenize__()

    @property
    def variables(self) -> dict[Hashable, VariableSchema]:
        """The `dims`, `shape`, `dtype`, `attrs` and `encoding` of each variable and coordinate."""
        variables = self._combined.dataset.variables.items()
        return {name: VariableSchema.from_variable(v.copy(deep=False)) for name, v in variables}

    @property
    def data_vars(self) -> list[Hashable]:
        """The names of the variables that are no coordinates."""
        return list(self._combined.dataset.data_vars)

    @property
    def sizes(self) -> dict[Hashable, int]:
        """The length of each dimension."""
        return dict(self._combined.dataset.sizes)

    @property
    def attrs(self) -> dict[Hashable, Any]:
        """The global attributes."""
        return dict(self._combined.dataset.attrs)

    @property
    def _storage(self) -> ClusterStorage:
        storage = self._combined.files.storage
        assert isinstance(storage, ClusterStorage)
        return storage

    def read(
        self,
        variables: str | Iterable[str] | None = None,
        *,
        sel: Mapping[str, Any] | None = None,
        isel: Mapping[str, Any] | None = None,
        method: str | None = None,
        tolerance: object = None,
    ) -> xr.Dataset:
        """Returns one selection in memory, like `read_dataset`."""
        batch = self.read_batch(
            variables, sel=[sel or {}], isel=[isel or {}], method=method, tolerance=tolerance
        )
        return batch[0]

    def read_batch(
        self,
        variables: str | Iterable[str] | None = None,
        *,
        sel: Iterable[Mapping[str, Any]] | None = None,
        isel: Iterable[Mapping[str, Any]] | None = None,
        method: str | None = None,
        tolerance: object = None,
    ) -> list[xr.Dataset]:
        """Returns the result of `read` for each item of `sel` or `isel`, with one request.

        If both are given, they must have the same length.
        """
        if isinstance(sel, Mapping) or isinstance(isel, Mapping) or sel is None and isel is None:
            raise TypeError("read_batch needs sel or isel as a list with one mapping per selection")
        labels, positions = (None if items is None else list(items) for items in (sel, isel))
        if labels is not None and positions is not None and len(labels) != len(positions):
            raise InvalidRequestError(f"sel has {len(labels)} items, but isel has {len(positions)}")
        names = list_names(variables)
        reads = [
            PendingRead(self._combined, names, label or {}, position or {}, method, tolerance)
            for label, position in itertools.zip_longest(labels or (), positions or ())
        ]
        results = iter(load_arrays(self._storage, [i for read in reads for i in read.requests]))
        return [read.build_result([next(results) for _ in read.requests]) for read in reads]

    def iter_blocks(
        self,
        variables: str | Iterable[str] | None,
        dimension: str,
        size: int,
        *,
        sel: Mapping[str, Any] | None = None,
        isel: Mapping[str, Any] | None = None,
        method: str | None = None,
        tolerance: object = None,
    ) -> BlockIterator[xr.Dataset]:
        """Yields the result of `read` in blocks of `size` indexes of `dimension`, in its order.

        The last block may be shorter. Each block arrives while the caller processes the previous
        one. If some bytes are unavailable, it yields every block before them and then raises. Until
        then, a loss anywhere in the selection is a warning on the logger `cep`.
        """
        names = list_names(variables)
        indexes = self._combined.find_indexes(names, sel, isel, method, tolerance)
        dataset = self._combined.select_variables(names)
        blocks = split_indexes(dataset, indexes, dimension, operator.index(size))
        _, requests = self._combined.select_subset(names, indexes)
        selections = list_tile_selections(requests.values())

        def generate_blocks() -> Generator[xr.Dataset, None, None]:
            with monitor_availability(self._storage.client, selections):
                yield from load_blocks(self._storage, self._combined, names, blocks)

        return BlockIterator(generate_blocks())


def build_lazy_dataset(
    reader: DatasetReader,
    variables: str | Iterable[str] | None,
    sel: Mapping[str, Any] | None,
    isel: Mapping[str, Any] | None,
    method: str | None,
    tolerance: object,
) -> xr.Dataset:
    """Returns the result of `reader.read`, whose values load on demand."""
    combined, names = reader._combined, list_names(variables)
    indexes = combined.find_indexes(names, sel, isel, method, tolerance)
    subset, requests = combined.select_subset(names, indexes)
    for name, request in requests.items():
        variable, array = subset.variables[name], SelectedArray(*request)
        variable.data = LazyArray(array)
        stored_chunks = variable.encoding.get("preferred_chunks", {})
        variable.encoding["preferred_chunks"] = array.find_preferred_chunks(
            variable.dims, stored_chunks
        )
    return subset


def list_names(variables: str | Iterable[str] | None) -> list[str] | None:
    """Returns the argument `variables` as a list. None stands for all variables."""
    if variables is None:
        return None
    if isinstance(variables, set | frozenset):
        return sorted(variables, key=str)
    return [variables] if isinstance(variables, str) else list(variables)


def list_urls(url: str | Iterable[str], is_ordered: bool) -> list[str]:
    """Returns the argument `url` as a list. A set has no order, so it is sorted like a glob."""
    if isinstance(url, set | frozenset):
        return _sort_urls(map(os.fspath, url), is_ordered)
    return [url] if isinstance(url, str | os.PathLike) else list(url)


def expand_urls(filesystem: CepFileSystem, urls: list[str], is_ordered: bool) -> list[str]:
    """Replaces each glob in `urls` by its matches, whose order must be clear if `is_ordered`."""
    if not urls:
        raise InvalidRequestError("url is an empty list")
    # All files of `NAME@latest` must come from one version.
    aliases = {version for url in urls if is_latest(version := split_url(url)[0])}
    versions = {alias: filesystem.client.resolve_url(alias) for alias in aliases}
    paths = []
    for url in urls:
        if (alias := split_url(url)[0]) in versions:
            url = os.fspath(url).replace(alias, versions[alias], 1)
        path = join_url(*split_url(url))
        if not glob.has_magic(path):
            paths.append(path)
        elif filesystem.exists(path):
            # As in `xarray.open_mfdataset`, an item of a longer list is a name rather than a glob.
            if len(urls) == 1 and (others := set(filesystem.glob(path)) - {path}):
                raise InvalidRequestError(
                    f"{path} is both a file and a glob that matches {min(others)}; pass "
                    f"{glob.escape(path)} for the file, or a list of the matches"
                )
            paths.append(path)
        elif matches := filesystem.glob(os.fspath(url)):
            paths += _sort_urls(matches, is_ordered)
        else:
            # This names the cause if the version does not exist or is not sealed.
            filesystem.client.stat(split_url(url)[0])
            raise PathNotFoundError(f"no file matches {path}")
    return paths


def _sort_urls(urls: Iterable[str], is_ordered: bool) -> list[str]:
    paths = sort_paths(urls)
    if is_ordered:
        check_order(paths)
    return paths

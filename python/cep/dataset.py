"""Reads variables and coordinate ranges of NetCDF files or a Zarr group."""

# The options of `xarray.decode_cf` are passed through.
# ruff: noqa: ANN401

import glob
import operator
import os
from collections.abc import Generator, Iterable, Mapping
from contextlib import ExitStack
from typing import Any

import xarray as xr

from cep._arguments import PathArgument, join_url, split_url
from cep._blocks import load_blocks, split_indexes
from cep._combination import DatasetOptions, open_combined_dataset
from cep._globs import check_order, sort_paths
from cep._iterator import BlockIterator
from cep._monitor import monitor_availability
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
        isel: An index, a list or a slice for each of some other dimensions.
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


class DatasetReader(ExitStack):
    """An open dataset, for many selections that share one read of the metadata and coordinates.

    The arguments are those of `read_dataset`. Use it in a `with` statement or call `close`, and do
    not share it between threads.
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
        super().__init__()
        filesystem = get_shared_filesystem(config, storage_options)
        self._storage = ClusterStorage(filesystem.client)
        is_ordered = concat_dim is not None
        urls = expand_urls(filesystem, list_urls(url, is_ordered), is_ordered)
        options = DatasetOptions(urls, group, concat_dim, share_index, decode_options)
        self._combined = self.enter_context(open_combined_dataset(self._storage, options))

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
        names = list_names(variables)
        indexes = self._combined.find_indexes(names, sel, isel, method, tolerance)
        subset, requests = self._combined.select_subset(names, indexes)
        arrays = load_arrays(self._storage, list(requests.values()))
        for name, values in zip(requests, arrays, strict=True):
            subset.variables[name].data = values
        return subset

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
    paths = []
    for url in urls:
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

"""Reads variables and coordinate ranges of a NetCDF or Zarr dataset as one request."""

from collections.abc import Hashable, Iterable, Mapping
from contextlib import ExitStack
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._arguments import PathArgument
from cep._coordinates import find_indexes
from cep._formats import Source, open_source
from cep.filesystem import CepFileSystem


def read_dataset(
    url: str,
    variables: str | Iterable[str] | None = None,
    *,
    sel: Mapping[str, Any] | None = None,
    isel: Mapping[str, Any] | None = None,
    config: PathArgument | None = None,
    **decode_options: Any,  # noqa: ANN401
) -> xr.Dataset:
    """Returns `dataset[variables].sel(sel).isel(isel)` in memory.

    After the metadata and the coordinates, it transfers only the selected elements of uncompressed
    variables, and only the chunks that contain them otherwise.

    Args:
        url: A NetCDF-3 file, a NetCDF-4 file or a Zarr group, as `cep://NAME@VERSION/path`.
        variables: The variables to read, with their coordinates. The default is all.
        sel: A value, a list or an inclusive slice for each coordinate. A slice of longitudes runs
            eastward modulo 360, so it may cross the boundary of the grid. Slices of curvilinear
            coordinates select each row and column that has a point in all of them.
        isel: An index, a list or a slice for each of some other dimensions.
        config: The cluster's configuration file. The default is `$CEP_CONFIG`.
        decode_options: The options of `xarray.decode_cf`, such as `decode_times=False`.
    """
    with DatasetReader(url, config=config, **decode_options) as reader:
        return reader.read(variables, sel=sel, isel=isel)


class DatasetReader(ExitStack):
    """An open dataset, for many selections that share one read of the metadata and coordinates.

    The arguments are those of `read_dataset`. Use it in a `with` statement or call `close`, and do
    not share it between threads.
    """

    def __init__(
        self,
        url: str,
        *,
        config: PathArgument | None = None,
        **decode_options: Any,  # noqa: ANN401
    ) -> None:
        super().__init__()
        self._decode_options = decode_options
        with ExitStack() as stack:
            self._source = stack.enter_context(open_source(CepFileSystem(config), url))
            self._decoded = xr.decode_cf(self._source.dataset, **decode_options)
            self.push(stack.pop_all())

    def read(
        self,
        variables: str | Iterable[str] | None = None,
        *,
        sel: Mapping[str, Any] | None = None,
        isel: Mapping[str, Any] | None = None,
    ) -> xr.Dataset:
        """Returns one selection in memory, like `read_dataset`."""
        decoded = self._decoded
        indexes = find_indexes(decoded, sel or {}, isel or {})
        if variables is not None:
            decoded = decoded[[variables] if isinstance(variables, str) else list(variables)]
        names = [name for name in decoded.variables if name not in decoded.indexes]
        subset = _read_subset(self._source, names, indexes)
        return xr.decode_cf(subset, **self._decode_options)[list(decoded.variables)].load()


def _read_subset(
    source: Source, names: list[Hashable], indexes: Mapping[Hashable, NDArray[np.intp]]
) -> xr.Dataset:
    """Returns the encoded dataset at `indexes`, with the variables `names` in memory."""
    ascending = {dimension: np.unique(values) for dimension, values in indexes.items()}
    # The copy keeps the values out of the source's own variables.
    subset = source.dataset.isel(ascending).copy(deep=False)
    selections = {
        str(name): [
            ascending.get(dimension, range(length))
            for dimension, length in source.dataset.variables[name].sizes.items()
        ]
        for name in names
        if subset.variables[name].size
    }
    for name, values in source.read_variables(selections).items():
        subset.variables[name].data = values
    reordering = {
        dimension: np.searchsorted(ascending[dimension], values)
        for dimension, values in indexes.items()
        if not np.array_equal(values, ascending[dimension])
    }
    return subset.isel(reordering)

"""Where the variables of each dataset format lie. Each format imports its own libraries."""

from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager
from typing import Any, Protocol, TypeAlias

import xarray as xr
from numpy.typing import NDArray

from cep._strided import Indexes
from cep.filesystem import CepFileSystem

# Metadata lies in many small pieces, and larger blocks would mostly transfer unselected data.
METADATA_BLOCK_BYTES = 8 * 1024

Selections: TypeAlias = Mapping[str, Sequence[Indexes]]
"""For each variable, the indexes on each of its axes. None of them is empty."""


class Source(Protocol):
    """An open dataset."""

    dataset: xr.Dataset
    """The variables as they are stored, without CF decoding. They load on demand."""

    def read_variables(self, selections: Selections) -> dict[str, NDArray[Any]]:
        """Reads `selections` in one batch. It omits variables that must load through `dataset`."""


def open_source(filesystem: CepFileSystem, url: str) -> AbstractContextManager[Source]:
    """Opens the dataset at `url`: a Zarr group if it is a directory, and NetCDF otherwise."""
    if filesystem.client.stat(url).size is None:
        from cep._formats.zarr import open_zarr

        return open_zarr(filesystem, url)
    if filesystem.cat_file(url, 0, 3) == b"CDF":
        from cep._formats.netcdf3 import open_netcdf3

        return open_netcdf3(filesystem, url)
    from cep._formats.netcdf4 import open_netcdf4

    return open_netcdf4(filesystem, url)

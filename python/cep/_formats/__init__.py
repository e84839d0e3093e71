"""Where the variables of each dataset format lie. Each format imports its own libraries."""

import copy
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import AbstractDataStore, BackendArray
from xarray.core import indexing

from cep._indexes import Indexes, convert_to_array, expand_key, split_key
from cep._storage import Read, Storage, execute_reads
from cep.errors import InvalidRequestError

Selection: TypeAlias = Sequence[Indexes]
"""The outer product of the indexes on each axis of an array. None of them is empty."""

UNNAMED_VARIABLE = "__values__"
"""The stored name of the variable that xarray names None."""


class ReadPlan(NamedTuple):
    """The reads for a selection, and the function that turns their results into its values."""

    reads: list[Read]
    extract_values: Callable[[Sequence[Any]], NDArray[Any]]


class EncodedArray(BackendArray):
    """The values of a variable in one file, before CF decoding. They load on demand."""

    url: str
    """The file or directory that has the values."""
    chunk_shape: Sequence[int]
    """The unit of transfer. It is 1 on each axis if single elements can be read."""

    def __init__(self, storage: Storage, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.storage, self.shape = storage, shape
        self.dtype = dtype if dtype.isnative else dtype.newbyteorder("=")
        self.chunk_shape = (1,) * len(shape)
        self._provided: tuple[Selection, NDArray[Any]] | None = None
        self._recorded: list[NDArray[Any]] | None = None

    def plan_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        """Returns a plan for each of `selections`. It may read the index of the chunks."""
        raise NotImplementedError

    @contextmanager
    def open_copy(self, storage: Storage) -> Iterator["EncodedArray"]:
        """Lets another thread plan reads. It reads only the unknown metadata, from `storage`."""
        array = copy.copy(self)
        array.storage = storage
        yield array

    @contextmanager
    def record_values(self) -> Iterator[list[NDArray[Any]]]:
        """Yields a list that receives the result of each read."""
        self._recorded = []
        try:
            yield self._recorded
        finally:
            self._recorded = None

    @contextmanager
    def provide_values(self, selection: Selection, values: NDArray[Any]) -> Iterator[None]:
        """Answers a read of exactly `selection` with `values`, which the caller has read."""
        self._provided = selection, values
        try:
            yield
        finally:
            self._provided = None

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        support = indexing.IndexingSupport.OUTER
        values = indexing.explicit_indexing_adapter(key, self.shape, support, self._read_values)
        return np.asarray(values, self.dtype)

    def _read_values(self, key: tuple[Any, ...]) -> NDArray[Any]:
        selection, shape = split_key(expand_key(key, self.shape))
        if 0 in shape:
            return np.empty(shape, self.dtype)
        if self._provided and all(map(_are_equal, selection, self._provided[0])):
            values = self._provided[1]
        else:
            [plan] = self.plan_reads([selection])
            values = plan.extract_values(execute_reads(self.storage, plan.reads))
            values = np.require(values, requirements="W")
        if self._recorded is not None:
            self._recorded.append(values)
        return values.reshape(shape)


@dataclass
class EncodedDataset(AbstractDataStore):
    """The variables of one file as they are stored. Each takes its values from `arrays`."""

    variables: Mapping[Hashable, xr.Variable]
    arrays: Mapping[Hashable, EncodedArray]
    attributes: Mapping[str, Any]
    encoding: dict[str, Any] = field(default_factory=dict)
    release_handle: Callable[[], None] = lambda: None
    """Closes the library's handle of the file. Each later read then opens one of its own."""

    def get_variables(self) -> dict[Hashable, xr.Variable]:
        return {
            name: xr.Variable(
                variable.dims,
                indexing.LazilyIndexedArray(self.arrays[name]),
                variable.attrs,
                variable.encoding,
            )
            for name, variable in self.variables.items()
        }

    def get_attrs(self) -> Mapping[str, Any]:
        return self.attributes

    def get_encoding(self) -> dict[str, Any]:
        return self.encoding


def open_encoded_dataset(
    storage: Storage, url: str, group: str
) -> AbstractContextManager[EncodedDataset]:
    """Opens the dataset at `url`: a Zarr group if it is a directory, and NetCDF otherwise."""
    if storage.get_size(url) is None:
        from cep._formats.zarr import open_zarr

        return open_zarr(storage, url, group)
    file = storage.open_file(url)
    if file.read(3) != b"CDF":
        from cep._formats.netcdf4 import open_netcdf4

        return open_netcdf4(storage, url, file, group)
    if group:
        raise InvalidRequestError(f"{url} has no group {group!r}, because it is a NetCDF-3 file")
    from cep._formats.netcdf3 import open_netcdf3

    return open_netcdf3(storage, url, file)


def _are_equal(left: Indexes, right: Indexes) -> bool:
    if isinstance(left, range) and isinstance(right, range):
        return left == right
    return np.array_equal(convert_to_array(left), convert_to_array(right))

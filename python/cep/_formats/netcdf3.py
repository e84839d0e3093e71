"""NetCDF-3: each variable is one strided array. scipy parses the header."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from scipy.io import netcdf_file
from xarray.backends import BackendArray
from xarray.core import indexing

from cep._formats import METADATA_BLOCK_BYTES, Selections
from cep._strided import StoredArray, convert_to_native_order, read_stored_arrays
from cep.array import read_indexed
from cep.client import Client
from cep.errors import CepError, InvalidRequestError
from cep.filesystem import CepFileSystem

_SUPPORTED_SIGNATURES = (b"CDF\x01", b"CDF\x02")
_ALIGNMENT_BYTES = 4


class _Variable(NamedTuple):
    """A variable in the header. The first length of a record variable's `shape` is None."""

    dimensions: tuple[str, ...]
    shape: tuple[Any, ...]
    attributes: dict[str, Any]
    dtype: np.dtype[Any]
    offset: int

    @property
    def is_record(self) -> bool:
        return self.shape[:1] == (None,)


class _Header(netcdf_file):
    """scipy's reader without its last step, which would read every variable."""

    def _read_gatt_array(self) -> None:
        # scipy would turn each of them into an attribute of this object, whatever its name.
        self._attributes.update(self._read_att_array())

    def _read_var_array(self) -> None:
        self.fp.read(4)  # The tag of the list.
        for _ in range(self._unpack_int()):
            name, dimensions, shape, attributes, _, _, dtype, offset, _ = self._read_var()
            dtype = np.dtype("S1" if dtype == ">c" else dtype)
            self.variables[name] = _Variable(dimensions, shape, attributes, dtype, int(offset))


class _LazyArray(BackendArray):
    """Lets xarray load a coordinate on demand."""

    def __init__(
        self, client: Client, url: str, array: StoredArray, shape: tuple[int, ...]
    ) -> None:
        self.client, self.url, self.array = client, url, array
        self.shape, self.dtype = shape, array.dtype.newbyteorder("=")

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        support = indexing.IndexingSupport.BASIC
        return np.asarray(indexing.explicit_indexing_adapter(key, self.shape, support, self._read))

    def _read(self, index: tuple[Any, ...]) -> NDArray[Any]:
        values = read_indexed(self.client, self.url, self.array, self.shape, index)
        return np.asarray(values, self.dtype)


class _NetCdf3Source:
    def __init__(self, client: Client, url: str, header: _Header) -> None:
        self._client, self._url = client, url
        self._arrays: dict[str, StoredArray] = {}
        record_count, record_bytes = int(header._recs), _count_record_bytes(header.variables)
        if record_count < 0:
            raise InvalidRequestError(f"{url} was streamed, so its header has no record count")
        variables = {}
        for stored_name, variable in header.variables.items():
            name = _decode_name(stored_name)
            shape = tuple(record_count if size is None else int(size) for size in variable.shape)
            array = StoredArray.from_shape(variable.offset, variable.dtype, shape)
            if variable.is_record:
                array = replace(array, strides=(record_bytes, *array.strides[1:]))
            self._arrays[name] = array
            variables[name] = xr.Variable(
                [_decode_name(dimension) for dimension in variable.dimensions],
                indexing.LazilyIndexedArray(_LazyArray(client, url, array, shape)),
                _decode_attributes(variable.attributes),
            )
        self.dataset = xr.Dataset(variables, attrs=_decode_attributes(header._attributes))

    def read_variables(self, selections: Selections) -> dict[str, NDArray[Any]]:
        requests = [(self._arrays[name], axes) for name, axes in selections.items()]
        arrays = read_stored_arrays(self._client, self._url, requests)
        return dict(zip(selections, map(convert_to_native_order, arrays), strict=True))


@contextmanager
def open_netcdf3(filesystem: CepFileSystem, url: str) -> Iterator[_NetCdf3Source]:
    """Opens a file in the classic or the 64-bit offset format."""
    with filesystem.open(url, block_size=METADATA_BLOCK_BYTES) as file:
        if (signature := file.read(4)) not in _SUPPORTED_SIGNATURES:
            raise InvalidRequestError(
                f"{url} has the signature {signature!r}; of NetCDF-3, only the classic and the "
                "64-bit offset formats are supported, and not CDF-5"
            )
        file.seek(0)
        try:
            header = _Header(file, mmap=False)
        except CepError:
            raise
        except (LookupError, ValueError) as error:
            raise InvalidRequestError(
                f"{url} has a truncated or invalid NetCDF-3 header"
            ) from error
        yield _NetCdf3Source(filesystem.client, url, header)


def _count_record_bytes(variables: Mapping[str, _Variable]) -> int:
    """Returns the distance between two records. The header's own sizes overflow at 2 GiB."""
    sizes = [
        math.prod(map(int, variable.shape[1:])) * variable.dtype.itemsize
        for variable in variables.values()
        if variable.is_record
    ]
    # The format omits the padding if there is only one record variable.
    return sizes[0] if len(sizes) == 1 else sum(size + -size % _ALIGNMENT_BYTES for size in sizes)


def _decode_name(name: str) -> str:
    """Names are UTF-8, but scipy decodes them as Latin-1, and also writes them so."""
    try:
        return name.encode("latin1").decode()
    except UnicodeDecodeError:
        return name


def _decode_attributes(attributes: Mapping[str, Any]) -> dict[str, Any]:
    """Decodes text like xarray: the fill value of a character array stays bytes."""
    return {
        _decode_name(name): value.decode(errors="replace")
        if isinstance(value, bytes) and name != "_FillValue"
        else value
        for name, value in attributes.items()
    }

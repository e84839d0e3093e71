"""NetCDF-3 in the classic (CDF-1), 64-bit offset (CDF-2) and 64-bit data (CDF-5) formats.

Each variable is one strided array. No library reports the offsets of all three formats, so this
module parses the header, by the grammar in the NetCDF file format specification.
"""

import math
from collections.abc import Hashable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.core import indexing

from cep._formats import UNNAMED_VARIABLE, EncodedArray, EncodedDataset, ReadPlan, Selection
from cep._storage import Read, Storage, StorageFile
from cep._strided import StoredArray
from cep.errors import CepError, InvalidRequestError

_ALIGNMENT_BYTES = 4
_DIMENSION_TAG, _VARIABLE_TAG, _ATTRIBUTE_TAG = 10, 11, 12
_DTYPES = dict(enumerate(map(np.dtype, "i1 S1 >i2 >i4 >f4 >f8 u1 >u2 >u4 >i8 >u8".split()), 1))  # noqa: SIM905
# The widths of a count and of an offset, for each version of the format.
_FIELD_BYTES = {1: (4, 4), 2: (4, 8), 5: (8, 8)}


class _Variable(NamedTuple):
    """A variable in the header. The first length of a record variable's `shape` is 0."""

    dimensions: list[str]
    shape: list[int]
    attributes: dict[str, Any]
    dtype: np.dtype[Any]
    offset: int

    @property
    def is_record(self) -> bool:
        return self.shape[:1] == [0]


class _Header:
    """Parses the header of `file`, and raises `ValueError` or `LookupError` if it is invalid."""

    def __init__(self, file: StorageFile) -> None:
        self._file = file
        file.seek(len(b"CDF"))
        self._count_bytes, self._offset_bytes = _FIELD_BYTES[self._read_integer(1)]
        self.record_count = self._read_count()
        self.is_streamed = self.record_count == 256**self._count_bytes - 1
        self._dimensions = [(name, self._read_count()) for name in self._read_list(_DIMENSION_TAG)]
        self.attributes = self._read_attributes()
        self.variables = {name: self._read_variable() for name in self._read_list(_VARIABLE_TAG)}

    def _check_remaining_bytes(self, byte_count: int) -> None:
        if byte_count > self._file.size - self._file.tell():
            raise ValueError(f"{byte_count} bytes at {self._file.tell()} exceed the file")

    def _read_bytes(self, byte_count: int) -> bytes:
        self._check_remaining_bytes(byte_count)
        return self._file.read(byte_count)

    def _read_padded_bytes(self, byte_count: int) -> bytes:
        return self._read_bytes(_align_size(byte_count))[:byte_count]

    def _read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self._read_bytes(byte_count), "big")

    def _read_count(self) -> int:
        return self._read_integer(self._count_bytes)

    def _read_list(self, expected_tag: int) -> Iterator[str]:
        """Yields the name of each entry. The caller reads the rest of that entry."""
        tag, count = self._read_integer(4), self._read_count()
        if count and tag != expected_tag:
            raise ValueError(f"a list has tag {tag}; expected {expected_tag}")
        for _ in range(count):
            name = self._read_padded_bytes(self._read_count()).rstrip(b"\0")
            if not name:
                raise ValueError(f"the name before byte {self._file.tell()} is empty")
            try:
                decoded_name = name.decode()
            except UnicodeDecodeError:
                # scipy writes names in Latin-1.
                decoded_name = name.decode("latin1")
            yield decoded_name

    def _read_attributes(self) -> dict[str, Any]:
        """Converts the values like netCDF4: the fill value of a character array stays bytes."""
        attributes: dict[str, Any] = {}
        for name in self._read_list(_ATTRIBUTE_TAG):
            dtype = _DTYPES[self._read_integer(4)]
            content = self._read_padded_bytes(self._read_count() * dtype.itemsize)
            if dtype.kind != "S":
                values = np.frombuffer(content, dtype).astype(dtype.newbyteorder("="))
                attributes[name] = values[0] if values.size == 1 else values
            elif name == "_FillValue":
                attributes[name] = np.bytes_(content)
            else:
                attributes[name] = content.decode(errors="replace").replace("\0", "")
        return attributes

    def _read_variable(self) -> _Variable:
        dimension_count = self._read_count()
        self._check_remaining_bytes(dimension_count * self._count_bytes)
        dimensions = [self._dimensions[self._read_count()] for _ in range(dimension_count)]
        names, shape = [name for name, _ in dimensions], [length for _, length in dimensions]
        attributes, dtype = self._read_attributes(), _DTYPES[self._read_integer(4)]
        self._read_count()  # The variable's size, which overflows at 4 GiB.
        return _Variable(names, shape, attributes, dtype, self._read_integer(self._offset_bytes))

    def count_record_bytes(self) -> int:
        """Returns the distance between two records."""
        sizes = [
            math.prod(variable.shape[1:]) * variable.dtype.itemsize
            for variable in self.variables.values()
            if variable.is_record
        ]
        # The format omits the padding if there is only one record variable.
        return sizes[0] if len(sizes) == 1 else sum(map(_align_size, sizes))


class _NetCdf3Array(EncodedArray):
    def __init__(
        self, storage: Storage, url: str, shape: tuple[int, ...], array: StoredArray
    ) -> None:
        super().__init__(storage, shape, array.dtype)
        self.url, self._array = url, array

    def plan_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        return list(map(self._plan_read, selections))

    def _plan_read(self, selection: Selection) -> ReadPlan:
        def extract_values(results: Sequence[bytes]) -> NDArray[Any]:
            return self._array.view_values(b"".join(results), selection)

        batches = self._array.build_pattern_batches(selection)
        return ReadPlan([Read(self.url, patterns) for patterns in batches], extract_values)


@contextmanager
def open_netcdf3(storage: Storage, url: str, file: StorageFile) -> Iterator[EncodedDataset]:
    """Opens `file`, which is at `url` and starts with `CDF`."""
    try:
        header = _Header(file)
    except CepError:
        raise
    except (LookupError, ValueError) as error:
        raise InvalidRequestError(
            f"{url} has a truncated or invalid NetCDF-3 header: {error!r}"
        ) from None
    if header.is_streamed:
        raise InvalidRequestError(f"{url} was streamed, so its header has no record count")
    record_bytes = header.count_record_bytes()
    variables: dict[Hashable, xr.Variable] = {}
    arrays: dict[Hashable, EncodedArray] = {}
    for stored_name, variable in header.variables.items():
        name = None if stored_name == UNNAMED_VARIABLE else stored_name
        shape = tuple(length or header.record_count for length in variable.shape)
        array = StoredArray.from_shape(variable.offset, variable.dtype, shape)
        if variable.is_record:
            array = replace(array, strides=(record_bytes, *array.strides[1:]))
        arrays[name] = _NetCdf3Array(storage, url, shape, array)
        values = indexing.LazilyIndexedArray(arrays[name])
        variables[name] = xr.Variable(variable.dimensions, values, variable.attributes)
    unlimited = {v.dimensions[0] for v in header.variables.values() if v.is_record}
    yield EncodedDataset(variables, arrays, header.attributes, {"unlimited_dims": unlimited})


def _align_size(byte_count: int) -> int:
    return byte_count + -byte_count % _ALIGNMENT_BYTES

"""NetCDF-3 in the classic (CDF-1), 64-bit offset (CDF-2) and 64-bit data (CDF-5) formats.

Each variable is one strided array. No library reports the offsets of all three formats, so this
module parses the header, by the grammar in the NetCDF file format specification.
"""

import functools
import math
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import replace
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.core import indexing

from cep._formats import (
    UNNAMED_VARIABLE,
    AbsentArray,
    EncodedArray,
    EncodedDataset,
    ReadPlan,
    Selection,
    is_plain_attribute,
)
from cep._storage import Read, Storage
from cep._strided import StoredArray
from cep.errors import CepError, InvalidRequestError

SIGNATURE = b"CDF"

_ALIGNMENT_BYTES = 4
_DIMENSION_TAG, _VARIABLE_TAG, _ATTRIBUTE_TAG = 10, 11, 12
_DTYPES = dict(enumerate(map(np.dtype, "i1 S1 >i2 >i4 >f4 >f8 u1 >u2 >u4 >i8 >u8".split()), 1))  # noqa: SIM905
# The widths of a count and of an offset, for each version of the format.
_FIELD_BYTES = {1: (4, 4), 2: (4, 8), 5: (8, 8)}

# The name, the type and the content of each attribute.
_Attributes: TypeAlias = tuple[tuple[str, int, bytes], ...]


class _Variable(NamedTuple):
    """A variable in the header. The first length of a record variable's `shape` is 0."""

    dimensions: tuple[str, ...]
    shape: tuple[int, ...]
    attributes: _Attributes
    dtype: np.dtype[Any]
    offset: int

    @property
    def is_record(self) -> bool:
        return self.shape[:1] == (0,)


class _Header:
    """Parses a header, and raises `ValueError` or `LookupError` if it is invalid.

    `read` returns the given number of bytes at an offset. `prefix` is any start of the file.
    """

    def __init__(self, read: Callable[[int, int], bytes], size: int, prefix: bytes) -> None:
        self._read, self._size, self._prefix, self._position = read, size, prefix, len(SIGNATURE)
        self._count_bytes, self._offset_bytes = _FIELD_BYTES[self._read_integer(1)]
        self.record_count = self._read_count()
        self.is_streamed = self.record_count == 256**self._count_bytes - 1
        self._dimensions = [(name, self._read_count()) for name in self._read_list(_DIMENSION_TAG)]
        self.attributes = self._read_attributes()
        self.variables = {name: self._read_variable() for name in self._read_list(_VARIABLE_TAG)}

    def _check_remaining_bytes(self, byte_count: int) -> None:
        if byte_count > self._size - self._position:
            raise ValueError(f"{byte_count} bytes at {self._position} exceed the file")

    def _read_bytes(self, byte_count: int) -> bytes:
        start = self._position
        content = self._prefix[start : start + byte_count]
        if len(content) < byte_count:
            self._check_remaining_bytes(byte_count)
            content = self._read(start, byte_count)
        self._position = start + byte_count
        return content

    def _read_padded_bytes(self, byte_count: int) -> bytes:
        return self._read_bytes(byte_count + -byte_count % _ALIGNMENT_BYTES)[:byte_count]

    def _read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self._read_bytes(byte_count), "big")

    def _read_count(self) -> int:
        return int.from_bytes(self._read_bytes(self._count_bytes), "big")

    def _read_list(self, expected_tag: int) -> Iterator[str]:
        """Yields the name of each entry. The caller reads the rest of that entry."""
        tag, count = self._read_integer(4), self._read_count()
        if count and tag != expected_tag:
            raise ValueError(f"a list has tag {tag}; expected {expected_tag}")
        for _ in range(count):
            name = self._read_padded_bytes(self._read_count()).rstrip(b"\0")
            if not name:
                raise ValueError(f"the name before byte {self._position} is empty")
            try:
                decoded_name = name.decode()
            except UnicodeDecodeError:
                # scipy writes names in Latin-1.
                decoded_name = name.decode("latin1")
            yield decoded_name

    def _read_attributes(self) -> _Attributes:
        attributes = []
        for name in self._read_list(_ATTRIBUTE_TAG):
            type_code = self._read_integer(4)
            content = self._read_padded_bytes(self._read_count() * _DTYPES[type_code].itemsize)
            attributes.append((name, type_code, content))
        return tuple(attributes)

    def _read_variable(self) -> _Variable:
        dimension_count = self._read_count()
        self._check_remaining_bytes(dimension_count * self._count_bytes)
        dimensions = [self._dimensions[self._read_count()] for _ in range(dimension_count)]
        names, shape = tuple(i[0] for i in dimensions), tuple(i[1] for i in dimensions)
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
        self,
        storage: Storage,
        url: str,
        shape: tuple[int, ...],
        variable: _Variable,
        record_bytes: int,
    ) -> None:
        super().__init__(storage, shape, variable.dtype)
        self.url, self._offset, self._stored_dtype = url, variable.offset, variable.dtype
        self._record_bytes = record_bytes if variable.is_record else None

    @property
    def _array(self) -> StoredArray:
        array = StoredArray.from_shape(self._offset, self._stored_dtype, self.shape)
        if self._record_bytes is None:
            return array
        return replace(array, strides=(self._record_bytes, *array.strides[1:]))

    def _plan_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        return list(map(self._plan_read, selections))

    def plan_whole_read(self) -> ReadPlan:
        return self._plan_read(list(map(range, self.shape)))

    def _plan_read(self, selection: Selection) -> ReadPlan:
        array = self._array

        def extract_values(results: Sequence[bytes]) -> NDArray[Any]:
            return array.view_values(b"".join(results), selection)

        batches = array.build_pattern_batches(selection)
        return ReadPlan([Read(self.url, patterns) for patterns in batches], extract_values)


class NetCdf3Opener:
    """Opens the files of one dataset, which share the variables that they declare alike."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._build_variable = functools.cache(_build_variable)

    def open_file(
        self, url: str, read: Callable[[int, int], bytes], size: int, prefix: bytes = b""
    ) -> EncodedDataset:
        """Opens a file that starts with `SIGNATURE`. The arguments are those of `_Header`."""
        try:
            header = _Header(read, size, prefix)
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
        structure = [_describe_attributes(header.attributes)]
        for stored_name, item in header.variables.items():
            name = None if stored_name == UNNAMED_VARIABLE else stored_name
            shape = tuple(length or header.record_count for length in item.shape)
            arrays[name] = _NetCdf3Array(self._storage, url, shape, item, record_bytes)
            variables[name], description = self._build_variable(
                item.dimensions, shape, item.dtype, item.attributes
            )
            structure.append((name, description))
        unlimited = {v.dimensions[0] for v in header.variables.values() if v.is_record}
        attributes, encoding = _decode_attributes(header.attributes), {"unlimited_dims": unlimited}
        return EncodedDataset(variables, arrays, attributes, encoding, structure=tuple(structure))


def _build_variable(
    dimensions: tuple[str, ...], shape: tuple[int, ...], dtype: np.dtype[Any], items: _Attributes
) -> tuple[xr.Variable, Hashable]:
    """Returns a variable without values, and its part of the file's structure."""
    values = indexing.LazilyIndexedArray(AbsentArray(shape, dtype.newbyteorder("=")))
    description = dimensions, shape, dtype, _describe_attributes(items)
    return xr.Variable(dimensions, values, _decode_attributes(items)), description


def _describe_attributes(attributes: _Attributes) -> Hashable:
    return tuple(item[0] if is_plain_attribute(item[0]) else item for item in attributes)


def _decode_attributes(items: _Attributes) -> dict[str, Any]:
    """Converts the values like netCDF4: the fill value of a character array stays bytes."""
    attributes: dict[str, Any] = {}
    for name, type_code, content in items:
        if (dtype := _DTYPES[type_code]).kind != "S":
            values = np.frombuffer(content, dtype).astype(dtype.newbyteorder("="))
            attributes[name] = values[0] if values.size == 1 else values
        elif name == "_FillValue":
            attributes[name] = np.bytes_(content)
        else:
            attributes[name] = content.decode(errors="replace").replace("\0", "")
    return attributes


def _align_size(byte_count: int) -> int:
    return byte_count + -byte_count % _ALIGNMENT_BYTES

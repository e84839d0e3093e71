"""Scans HDF5 metadata without h5py, and decodes the few values that a scan leaves open.

The extension module does the scan, and `crates/cep-python/src/hdf5` explains it.
"""

import math
import struct
from collections.abc import Iterator
from typing import Any

import numpy as np

from cep import _native
from cep._formats import STRUCTURAL_ATTRIBUTES
from cep._prefetch import MissingBlocksError, PrefetchedFile

SCAN_ERRORS = (LookupError, ValueError, struct.error)
"""What these functions raise for a file that is left to the libraries."""

_UNDEFINED_ADDRESS = 2**64 - 1
# This ends the iteration of a damaged index whose addresses form a cycle.
_MAX_NODE_COUNT = 10_000
_STRING_CLASS, _VARIABLE_LENGTH_CLASS = 3, 9
_CONTIGUOUS, _CHUNKED = 1, 2

# The datatype messages of little-endian integers and IEEE numbers.
_NUMBER_TYPES: dict[bytes, np.dtype[Any]] = {
    struct.pack("<BB2xIHH", 16, 8 * (kind == "i"), size, 0, 8 * size): np.dtype(f"<{kind}{size}")
    for kind in "iu"
    for size in (1, 2, 4, 8)
} | {
    struct.pack("<BBBxIHHBBBBI", 17, 32, 31, 4, 0, 32, 23, 8, 0, 23, 127): np.dtype("<f4"),
    struct.pack("<BBBxIHHBBBBI", 17, 32, 63, 8, 0, 64, 52, 11, 0, 52, 1023): np.dtype("<f8"),
}


def scan_file(file: PrefetchedFile) -> _native.Hdf5Scan:
    """Raises `MissingBlocksError` after it has noted as many missing blocks as it can."""
    scan = _native.scan_hdf5(file.try_read, file.size, file.get_read_unit(), STRUCTURAL_ATTRIBUTES)
    if scan is None:
        raise MissingBlocksError
    return scan


def decode_attribute(datatype: bytes, shape: list[int], data: list[bytes]) -> object:
    """Returns what h5netcdf does for one nonempty text, or for a vector of numbers."""
    [content], type_class = data, datatype[0] & 15
    if type_class == _STRING_CLASS and math.prod(shape) == 1 and datatype[1] & 15 < 2:
        content = content.rstrip(b"\0")
    elif type_class != _VARIABLE_LENGTH_CLASS:
        values = np.frombuffer(content, _NUMBER_TYPES[datatype]).copy()
        if len(shape) > 1 or not values.size:
            raise ValueError(f"an attribute has the shape {shape}")
        return values[0] if values.size == 1 else values
    if len(shape) > 1 or not content or b"\0" in content:
        raise ValueError("a text is empty, or has a null character or several axes")
    return content.decode(errors="replace")


def iter_chunks(file: PrefetchedFile, layout: bytes) -> Iterator[tuple[int, int, int]]:
    """Yields the first index on the first axis, the address and the length of each stored chunk.

    A contiguous dataset is one chunk. Of the chunk indexes, only that of HDF5 1.8 is known.
    """
    if layout[1] == _CONTIGUOUS:
        address, length = struct.unpack_from("<QQ", layout, 2)
        if address != _UNDEFINED_ADDRESS:
            yield 0, address, length
        return
    if layout[:2] != bytes([3, _CHUNKED]):
        raise ValueError("the chunk index is unknown")
    nodes = [*struct.unpack_from("<Q", layout, 3)]
    entry = struct.Struct(f"<IIQ{8 * layout[2] - 8}xQ")
    for node in nodes:
        signature, level, count = struct.unpack("<5sBH", file.read(node, 8))
        if signature != b"TREE\x01" or len(nodes) > _MAX_NODE_COUNT:
            raise ValueError(f"the chunk index has no node at {node}, or too many nodes")
        entries = entry.iter_unpack(file.read(node + 24, count * entry.size))
        for length, skipped_filters, index, address in entries:
            if skipped_filters:
                raise ValueError("a chunk skips a filter")
            if level:
                nodes.append(address)
            else:
                yield index, address, length

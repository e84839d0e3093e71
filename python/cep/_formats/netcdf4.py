"""NetCDF-4: h5py locates the chunks, and decodes those that pass through filters.

A contiguous variable counts as one chunk. Of a chunk without filters, only the selected elements
are transferred.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import h5py
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._file import CepFile
from cep._formats import METADATA_BLOCK_BYTES, Selections
from cep._formats.chunks import ChunkSelection, split_by_chunk
from cep._strided import Indexes, StoredArray, convert_to_native_order, read_stored_arrays
from cep.errors import InvalidRequestError
from cep.filesystem import CepFileSystem

# NetCDF stores a variable under this prefix if it has the name of another dimension.
_NON_COORDINATE_PREFIX = "_nc4_non_coord_"
_BYTE = np.dtype(np.uint8)


class _ChunkRead(NamedTuple):
    """The transfer of one chunk's selected elements, or of all its bytes if it is filtered."""

    name: str
    variable: h5py.Dataset
    chunk: ChunkSelection
    is_filtered: bool
    array: StoredArray
    axes: Sequence[Indexes]


class _NetCdf4Source:
    def __init__(self, file: CepFile, root: h5py.File, dataset: xr.Dataset) -> None:
        self._file, self._root, self.dataset = file, root, dataset

    def read_variables(self, selections: Selections) -> dict[str, NDArray[Any]]:
        outputs: dict[str, NDArray[Any]] = {}
        reads: list[_ChunkRead] = []
        for name, axes in selections.items():
            variable = self._find_variable(name)
            if variable is not None:
                shape = [len(indexes) for indexes in axes]
                outputs[name] = np.empty(shape, variable.dtype.newbyteorder("="))
                reads += _plan_reads(name, variable, axes, outputs[name])
        requests = [(read.array, read.axes) for read in reads]
        results = read_stored_arrays(self._file.fs.client, self._file.path, requests)
        for read, values in zip(reads, results, strict=True):
            if read.is_filtered:
                values = self._decode_chunk(read, values.tobytes())
            if values.shape == outputs[read.name].shape:
                outputs[read.name] = convert_to_native_order(values)
            else:
                outputs[read.name][read.chunk.destination] = values
        return outputs

    def _find_variable(self, name: str) -> h5py.Dataset | None:
        """Returns the variable `name` if its stored bytes are plain numbers in this file."""
        prefixed_name = _NON_COORDINATE_PREFIX + name
        variable = self._root[prefixed_name if prefixed_name in self._root else name]
        is_plain = (
            variable.shape == self.dataset.variables[name].shape
            and variable.dtype.kind in "iuf"
            and variable.id.get_type() == h5py.h5t.py_create(variable.dtype)
            and variable.file == self._root
            and self._root.userblock_size == 0
            and (variable.chunks is not None or variable.id.get_offset() is not None)
            and not _may_have_permuted_index(variable)
        )
        return variable if is_plain else None

    def _decode_chunk(self, read: _ChunkRead, content: bytes) -> NDArray[Any]:
        """Returns the selected elements of a filtered chunk, whose bytes are `content`."""
        origin = np.multiply(read.chunk.grid_index, read.variable.chunks)
        local_indexes = read.chunk.local_indexes
        box = tuple(
            slice(start + indexes[0], start + indexes[-1] + 1)
            for start, indexes in zip(origin, local_indexes, strict=True)
        )
        with self._file.provide_range(read.array.offset, content):
            values: NDArray[Any] = read.variable[box]
        for axis, indexes in enumerate(local_indexes):
            if len(indexes) != values.shape[axis]:
                values = values.take(indexes - indexes[0], axis)
        return values


@contextmanager
def open_netcdf4(filesystem: CepFileSystem, url: str) -> Iterator[_NetCdf4Source]:
    """Opens the root group of a NetCDF-4 file."""
    with filesystem.open(url, block_size=METADATA_BLOCK_BYTES) as file:
        try:
            root = h5py.File(file, "r")
        except OSError as error:
            if type(error) is not OSError:
                raise
            raise InvalidRequestError(f"{url} is not a NetCDF file: {error}") from None
        with root:
            file.seek(0)
            with xr.open_dataset(file, engine="h5netcdf", decode_cf=False, cache=False) as dataset:
                yield _NetCdf4Source(file, root, dataset)


def _may_have_permuted_index(variable: h5py.Dataset) -> bool:
    """Returns whether `chunk_iter` may report wrong coordinates.

    The file format of HDF5 1.10 orders the chunks by their only unlimited axis, and the iteration
    does not undo that permutation.
    """
    return variable.maxshape.count(None) == 1 and variable.maxshape[0] is not None


def _plan_reads(
    name: str, variable: h5py.Dataset, axes: Sequence[Indexes], output: NDArray[Any]
) -> Iterator[_ChunkRead]:
    """Yields a read for each stored chunk, and writes the fill value for each other one."""
    chunk_shape = variable.chunks or variable.shape
    is_filtered = variable.id.get_create_plist().get_nfilters() > 0
    chunks = list(split_by_chunk(axes, chunk_shape))
    origins = [tuple(np.multiply(chunk.grid_index, chunk_shape).tolist()) for chunk in chunks]
    locations = _locate_chunks(variable, set(origins))
    for chunk, origin in zip(chunks, origins, strict=True):
        if origin not in locations:
            output[chunk.destination] = variable.fillvalue
            continue
        offset, length = locations[origin]
        if is_filtered:
            array = StoredArray.from_shape(offset, _BYTE, [length])
            yield _ChunkRead(name, variable, chunk, True, array, [range(length)])
        else:
            array = StoredArray.from_shape(offset, variable.dtype, chunk_shape)
            yield _ChunkRead(name, variable, chunk, False, array, chunk.local_indexes)


def _locate_chunks(
    variable: h5py.Dataset, origins: set[tuple[int, ...]]
) -> dict[tuple[int, ...], tuple[int, int]]:
    """Returns the offset and length of each stored chunk that starts at one of `origins`."""
    if variable.chunks is None:
        return dict.fromkeys(origins, (variable.id.get_offset(), variable.nbytes))
    locations = {}

    def visit_chunk(chunk: h5py.h5d.StoreInfo) -> bool | None:
        if chunk.chunk_offset in origins:
            locations[chunk.chunk_offset] = (chunk.byte_offset, chunk.size)
        # Any value but None ends the iteration.
        return len(locations) == len(origins) or None

    # A lookup by coordinates would scan the index once per chunk.
    variable.id.chunk_iter(visit_chunk)
    return locations

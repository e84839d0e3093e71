"""Opens a NetCDF-4 file as a copy of an earlier one that has the same structure.

Only the plain attributes that differ are decoded here. Data is still read through h5py, except the
values of coordinates that have no other filters than shuffle and zlib.
"""

import math
import zlib
from collections.abc import Hashable, Sequence
from contextlib import suppress
from typing import Any, cast

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._formats import EncodedArray, EncodedDataset, ReadPlan
from cep._formats.hdf5_scan import SCAN_ERRORS, decode_attribute, iter_chunks
from cep._formats.netcdf4 import Handle, NetCdf4Array, PlainLayout, open_netcdf4
from cep._native import Hdf5Scan
from cep._prefetch import PrefetchedFile
from cep._storage import Read, Storage
from cep.errors import CepError, InvalidRequestError

_DEFLATE, _SHUFFLE = 1, 2


class SeriesOpener:
    """Opens the group `group_path` of each file of one dataset."""

    def __init__(self, storage: Storage, group_path: str) -> None:
        self._storage, self._group_path = storage, group_path
        self._templates: dict[bytes, _Template] = {}

    def open_file(self, file: PrefetchedFile, scan: Hdf5Scan) -> EncodedDataset:
        template = self._templates.get(scan.get_structure())
        if template is not None:
            with suppress(*SCAN_ERRORS):
                return template.open_copy(file, scan)
        dataset = open_netcdf4(self._storage, file.url, file.open_file(), self._group_path)
        if template is None:
            dataset.structure = object()
            self._templates[scan.get_structure()] = _Template(scan, dataset, self._group_path)
        return dataset


class _Template:
    """The first file of a structure, which the libraries have opened as `dataset`."""

    def __init__(self, scan: Hdf5Scan, dataset: EncodedDataset, group_path: str) -> None:
        self._scan, self._dataset = scan, dataset
        self._arrays = cast(dict[Hashable, NetCdf4Array], dataset.arrays)
        self._group_path = "".join(f"/{name}" for name in group_path.split("/") if name)
        self._attributes_by_path = {self._group_path: dataset.attributes} | {
            array.name: dataset.variables[name].attrs for name, array in self._arrays.items()
        }
        # The paths and names of the attributes for which `decode_attribute` equals the libraries.
        self._decodable: set[tuple[str, str]] = set()

    def open_copy(self, file: PrefetchedFile, scan: Hdf5Scan) -> EncodedDataset:
        """Raises one of `SCAN_ERRORS` if an attribute differs that only the libraries decode."""
        original, changes = self._dataset, self._decode_changes(scan)
        variables, arrays = dict(original.variables), dict[Hashable, EncodedArray]()
        handle = Handle(file.open_file())
        for name, array in self._arrays.items():
            if array.name in changes:
                old = variables[name]
                variables[name] = xr.Variable(
                    old.dims, old._data, changes[array.name], old.encoding, fastpath=True
                )
            arrays[name] = _CopiedArray(array, file, handle, variables[name], scan)
        attributes = changes.get(self._group_path, original.attributes)
        return EncodedDataset(
            variables, arrays, attributes, original.encoding, handle.release, original.structure
        )

    def _decode_changes(self, scan: Hdf5Scan) -> dict[str, dict[Any, Any]]:
        """Returns all attributes of each object of the group that has a changed one."""
        changes: dict[str, dict[Any, Any]] = {}
        for path, name, old, new in scan.list_changes(self._scan):
            if (attributes := self._attributes_by_path.get(path)) is None:
                continue
            if (path, name) not in self._decodable:
                value, expected = decode_attribute(*old), attributes[name]
                if type(value) is not type(expected) or repr(value) != repr(expected):
                    raise ValueError(f"the libraries convert attribute {name!r} in another way")
                self._decodable.add((path, name))
            if path not in changes:
                changes[path] = dict(attributes)
            changes[path][name] = decode_attribute(*new)
        return changes


class _CopiedArray(NetCdf4Array):
    def __init__(
        self,
        original: NetCdf4Array,
        file: PrefetchedFile,
        handle: Handle,
        variable: xr.Variable,
        scan: Hdf5Scan,
    ) -> None:
        storage, name, shape = original.storage, original.name, original.shape
        super().__init__(storage, file.url, handle, name, variable, shape, original.chunk_shape)
        self._original, self._file, self._layout_message = (
            original,
            file,
            scan.get_layout(name) or b"",
        )

    def plan_whole_read(self) -> ReadPlan | None:
        layout = self._original.plain_layout
        if layout is None or layout.filters not in ((), (_DEFLATE,), (_SHUFFLE, _DEFLATE)):
            return None
        try:
            chunks = sorted(iter_chunks(self._file, self._layout_message))
        except CepError:
            raise
        except SCAN_ERRORS:
            return None
        length, row_size = (self.shape or (1,))[0], math.prod(self.shape[1:])
        if [chunk[0] for chunk in chunks] != list(range(0, length, layout.chunk_length)):
            return None
        row_bytes = row_size * layout.dtype.itemsize
        ranges = [
            [address, size if layout.filters else min(size, (length - index) * row_bytes)]
            for index, address, size in chunks
        ]

        def extract_values(results: Sequence[bytes]) -> NDArray[Any]:
            try:
                parts = (_decode_chunk(item, layout, row_bytes) for item in results)
                values = np.frombuffer(b"".join(parts), layout.dtype, length * row_size)
            except (ValueError, zlib.error) as error:
                raise InvalidRequestError(
                    f"variable {self.name!r} of {self.url} has a damaged chunk: {error}"
                ) from None
            return values.reshape(self.shape)

        return ReadPlan([Read(self.url, [item]) for item in ranges], extract_values)


def _decode_chunk(content: bytes, layout: PlainLayout, row_bytes: int) -> bytes:
    if _DEFLATE in layout.filters:
        expected_bytes, decompressor = layout.chunk_length * row_bytes, zlib.decompressobj()
        content = decompressor.decompress(content, expected_bytes + 1)
        if len(content) != expected_bytes or not decompressor.eof:
            raise ValueError(f"it does not decompress to {expected_bytes} bytes")
    if _SHUFFLE in layout.filters:
        content = np.frombuffer(content, np.uint8).reshape(layout.dtype.itemsize, -1).T.tobytes()
    return content

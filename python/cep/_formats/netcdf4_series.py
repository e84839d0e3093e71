"""Opens a NetCDF-4 file as a copy of an earlier one that has the same structure.

Only the plain attributes that differ are decoded here. Data is still read through h5py, except the
values of coordinates that have no other filters than shuffle and zlib.
"""

import math
import zlib
from collections.abc import Hashable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._formats import EncodedArray, EncodedDataset, ReadPlan
from cep._formats.hdf5_scan import SCAN_ERRORS, Object, Scan, iter_chunks
from cep._formats.netcdf4 import Handle, NetCdf4Array, PlainLayout, open_netcdf4
from cep._prefetch import PrefetchedFile
from cep._storage import Read, Storage
from cep.errors import CepError, InvalidRequestError

_DEFLATE, _SHUFFLE = 1, 2


class _Template(NamedTuple):
    objects: Mapping[str, Object]
    dataset: EncodedDataset


class SeriesOpener:
    """Opens the group `group_path` of each file of one dataset."""

    def __init__(self, storage: Storage, group_path: str) -> None:
        self._storage, self._group_path = storage, group_path
        self._templates: dict[Hashable, _Template] = {}

    def open_file(self, file: PrefetchedFile, scan: Scan) -> EncodedDataset:
        template = self._templates.get(scan.structure)
        if template is not None:
            try:
                return self._copy_template(template, file, scan)
            except SCAN_ERRORS:
                pass
        dataset = open_netcdf4(self._storage, file.url, file.open_file(), self._group_path)
        if template is None:
            dataset.structure = object()
            self._templates[scan.structure] = _Template(scan.objects, dataset)
        return dataset

    def _copy_template(
        self, template: _Template, file: PrefetchedFile, scan: Scan
    ) -> EncodedDataset:
        def update_attributes(path: str, attributes: Mapping[Any, Any]) -> Mapping[Any, Any]:
            return _update_attributes(attributes, template.objects[path], scan.objects[path])

        original, handle = template.dataset, Handle(file.open_file())
        variables, arrays = dict(original.variables), dict[Hashable, EncodedArray]()
        for name, variable in original.variables.items():
            array = original.arrays[name]
            assert isinstance(array, NetCdf4Array)
            if (attributes := update_attributes(array.name, variable.attrs)) is not variable.attrs:
                variables[name] = variable = variable.copy(deep=False)
                variable.attrs = attributes
            arrays[name] = _CopiedArray(array, file, handle, variable, scan.objects[array.name])
        group_path = "".join(f"/{name}" for name in self._group_path.split("/") if name)
        attributes = update_attributes(group_path, original.attributes)
        return EncodedDataset(
            variables, arrays, attributes, original.encoding, handle.release, original.structure
        )


def _update_attributes(values: Mapping[Any, Any], old: Object, new: Object) -> Mapping[Any, Any]:
    """Returns the attributes of `new`, given the `values` that the libraries return for `old`."""
    if old.plain_attributes == new.plain_attributes:
        return values
    result = dict(values)
    for name, attribute in new.plain_attributes.items():
        if attribute != (old_attribute := old.plain_attributes[name]):
            old_value, expected = old_attribute.decode_value(), values[name]
            if type(old_value) is not type(expected) or not (
                old_value == expected
                if isinstance(old_value, str)
                else np.array_equal(np.asarray(old_value), np.asarray(expected), equal_nan=True)
            ):
                raise ValueError(f"the libraries convert attribute {name!r} in another way")
            result[name] = attribute.decode_value()
    return result


class _CopiedArray(NetCdf4Array):
    def __init__(
        self,
        original: NetCdf4Array,
        file: PrefetchedFile,
        handle: Handle,
        variable: xr.Variable,
        item: Object,
    ) -> None:
        storage, name, shape = original.storage, original.name, original.shape
        super().__init__(storage, file.url, handle, name, variable, shape, original.chunk_shape)
        self._original, self._file, self._layout_message = original, file, item.layout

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

"""NetCDF-4: h5netcdf reads the metadata, and h5py locates the chunks and applies their filters.

A contiguous variable counts as one chunk. Of a chunk without filters, only the selected elements
are transferred.
"""

import bisect
import copy
import itertools
import math
import weakref
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, NamedTuple, TypeAlias, TypeVar

import h5netcdf
import h5py
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._fill_values import DEFAULT_FILL_VALUES
from cep._fork import CachedProperty, ProcessLock
from cep._formats import UNNAMED_VARIABLE, EncodedArray, EncodedDataset, ReadPlan, Selection
from cep._indexes import (
    ChunkSelection,
    build_outer_indexer,
    compress_indexes,
    convert_to_indexer,
    shift_indexes,
    split_by_chunk,
    split_into_runs,
)
from cep._storage import Read, Storage, StorageFile
from cep._strided import StoredArray
from cep.errors import InvalidRequestError

# NetCDF stores a variable under this prefix if it has the name of another dimension.
_NON_COORDINATE_PREFIX = "_nc4_non_coord_"
_FILTER_ENCODING_KEYS = (
    "compression",
    "compression_opts",
    "complevel",
    "szip",
    "zstd",
    "bzip2",
    "blosc",
)
# A selection is divided within an unfiltered chunk only if that has more elements than this.
_MAX_UNDIVIDED_ELEMENT_COUNT = 1 << 18

_GridIndex: TypeAlias = tuple[int, ...]
_Result = TypeVar("_Result")


class _Location(NamedTuple):
    offset: int
    length: int


class _StoredLayout(NamedTuple):
    shape: tuple[int, ...]
    chunks: tuple[int, ...] | None
    dtype: np.dtype[Any]


class Handle:
    """The HDF5 handle of a file, which opens on demand. An open one takes 0.6 MB."""

    def __init__(self, file: StorageFile) -> None:
        self.file, self._lock = file, ProcessLock()
        self._root: h5py.File | None = None
        self._close_root: Callable[[], object] = lambda: None
        self._datasets: dict[str, h5py.Dataset] = {}
        self._is_released = False

    def get_root(self) -> h5py.File:
        if self._root is None:
            # Each chunk is decoded once per read, so a chunk cache would only take memory.
            self._root = h5py.File(self.file, "r", rdcc_nbytes=0)
            # HDF5 crashes if it closes a Python file after the interpreter has ended.
            self._close_root = weakref.finalize(self, self._root.close)
        return self._root

    def get_dataset(self, name: str) -> h5py.Dataset:
        if name not in self._datasets:
            self._datasets[name] = self.get_root()[name]
        return self._datasets[name]

    def release(self) -> None:
        """Closes the handle now, and after each further use."""
        with self._lock.get_lock():
            self._is_released = True
            self._close()

    def _close(self) -> None:
        self._root, self._datasets = None, {}
        self._close_root()

    def call_locked(self, function: Callable[[], _Result]) -> _Result:
        """Runs `function`, which may call `get_dataset` and use its results, in one thread."""
        with self._lock.get_lock():
            try:
                return self.file.call_interruptibly(function)
            finally:
                if self._is_released:
                    self._close()


class PlainLayout(NamedTuple):
    """How numbers are stored in chunks that divide only the first axis."""

    dtype: np.dtype[Any]
    chunk_length: int
    filters: tuple[int, ...]


class NetCdf4Array(EncodedArray):
    """A variable, whose HDF5 dataset may be shorter than its unlimited dimensions."""

    def __init__(
        self,
        storage: Storage,
        url: str,
        handle: Handle,
        name: str,
        variable: xr.Variable,
        shape: tuple[int, ...],
        chunk_shape: Sequence[int],
    ) -> None:
        super().__init__(storage, shape, variable.dtype)
        self.url, self._handle, self.name, self._variable = url, handle, name, variable
        self.chunk_shape = chunk_shape
        self._locations: dict[_GridIndex, _Location | None] = {}

    @property
    def _dataset(self) -> h5py.Dataset:
        return self._handle.get_dataset(self.name)

    @property
    def _properties(self) -> h5py.h5p.PropDCID:
        """It is not kept, since h5py closes a file in time proportional to all of its objects."""
        return self._dataset.id.get_create_plist()

    @CachedProperty
    def _stored(self) -> _StoredLayout:
        """With it, a plan for chunks that are already located opens no handle."""
        self._check_storage()
        dataset = self._dataset
        return _StoredLayout(dataset.shape, dataset.chunks, dataset.dtype)

    @CachedProperty
    def _is_filtered(self) -> bool:
        return bool(self._properties.get_nfilters())

    @CachedProperty
    def plain_layout(self) -> PlainLayout | None:
        """It is None for any other way to store the values."""

        def find_layout() -> PlainLayout | None:
            dataset, properties = self._dataset, self._properties
            chunks = dataset.chunks or dataset.shape
            is_plain = dataset.dtype.kind in "iuf" and self._is_locatable
            if not is_plain or dataset.shape != self.shape or chunks[1:] != self.shape[1:]:
                return None
            filters = (properties.get_filter(i)[0] for i in range(properties.get_nfilters()))
            return PlainLayout(dataset.dtype, chunks[0] if chunks else 1, tuple(filters))

        return self._handle.call_locked(find_layout)

    def _plan_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        plans = self._handle.call_locked(partial(self._plan_stored_reads, selections))
        return list(map(self._pad_values, plans, selections))

    @contextmanager
    def open_copy(self, storage: Storage) -> Iterator[EncodedArray]:
        array = copy.copy(self)
        array.storage, array._locations = storage, self._locations.copy()
        array._handle = Handle(self._handle.file.overlay_cache(storage.open_file(self.url)))
        try:
            yield array
        finally:
            array._handle.release()

    def _plan_stored_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        stored = self._stored
        stored_selections = [
            [
                indexes[: bisect.bisect_left(indexes, length)]
                for indexes, length in zip(selection, stored.shape, strict=True)
            ]
            for selection in selections
        ]
        if self._is_locatable:
            chunk_shape = stored.chunks or stored.shape
            chunks = [list(split_by_chunk(axes, chunk_shape)) for axes in stored_selections]
            self._locate_chunks({chunk.grid_index for group in chunks for chunk in group})
            return list(map(self._plan_chunk_reads, stored_selections, chunks))
        return [ReadPlan([], partial(self._read_with_h5py, s)) for s in stored_selections]

    def _check_storage(self) -> None:
        """Refuses values that h5py would take from the wrong file, or that it cannot decode."""
        name = f"variable {self.name!r} of {self.url}"
        properties = self._properties
        if properties.get_layout() == h5py.h5d.VIRTUAL:
            raise InvalidRequestError(f"{name} is an HDF5 virtual dataset; read its source files")
        if properties.get_external_count():
            raise InvalidRequestError(
                f"{name} has HDF5 external storage; read that file with read_array"
            )
        for index in range(properties.get_nfilters()):
            code = properties.get_filter(index)[0]
            if not h5py.h5z.filter_avail(code):
                with suppress(ImportError):
                    import hdf5plugin  # noqa: F401
            if not h5py.h5z.filter_avail(code):
                raise InvalidRequestError(
                    f"{name} needs the HDF5 filter {code}; install hdf5plugin, or set "
                    "HDF5_PLUGIN_PATH to a directory with that filter"
                )

    @CachedProperty
    def _is_locatable(self) -> bool:
        """Whether the stored bytes are plain values, at offsets that h5py reports correctly."""
        dataset = self._dataset
        stored_type = dataset.id.get_type()
        is_plain = (
            dataset.dtype == "S1"
            if dataset.dtype.kind not in "iuf"
            else stored_type == h5py.h5t.py_create(dataset.dtype, logical=True)
        )
        # The format of HDF5 1.10 orders the chunks by their only unlimited axis, and h5py's
        # iteration does not undo that permutation.
        may_be_permuted = dataset.maxshape.count(None) == 1 and dataset.maxshape[0] is not None
        return bool(
            is_plain
            and not may_be_permuted
            and dataset.file.userblock_size == 0
            and self._properties.get_layout() != h5py.h5d.COMPACT
        )

    @CachedProperty
    def _fill_value(self) -> object:
        """What netCDF-C returns for a record that was never written."""
        if self._properties.fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED:
            value = self._dataset.fillvalue
            return value.decode() if self._is_text and isinstance(value, bytes) else value
        default = "" if self._is_text else np.zeros((), self.dtype)
        default_value = DEFAULT_FILL_VALUES.get(self.dtype.str[1:], default)
        return self._variable.attrs.get("_FillValue", default_value)

    @CachedProperty
    def _is_text(self) -> bool:
        return h5py.check_vlen_dtype(self._dataset.dtype) in (str, bytes)

    @CachedProperty
    def _unstored_value(self) -> object:
        """The value of an element within the dataset whose chunk is not stored."""
        is_never_filled = self._properties.get_fill_time() == h5py.h5d.FILL_TIME_NEVER
        return self._fill_value if is_never_filled else self._dataset.fillvalue

    def _create_output(self, selection: Selection) -> NDArray[Any]:
        return np.full(list(map(len, selection)), self._unstored_value, self.dtype)

    def _pad_values(self, plan: ReadPlan, selection: Selection) -> ReadPlan:
        """Extends the values of `plan` to those of `selection` that lie beyond the dataset."""
        shape = tuple(map(len, selection))

        def extract_values(results: Sequence[bytes]) -> NDArray[Any]:
            values = self._handle.call_locked(partial(plan.extract_values, results))
            if values.shape == shape:
                return values
            output = np.full(shape, self._handle.call_locked(lambda: self._fill_value), self.dtype)
            output[tuple(map(slice, values.shape))] = values
            return output

        return ReadPlan(plan.reads, extract_values)

    def _read_with_h5py(self, selection: Selection, _results: object) -> NDArray[Any]:
        """Lets h5py find and read the elements of `selection`, and no others."""
        output = np.empty(list(map(len, selection)), self.dtype)
        parts_by_axis = []
        for indexes in selection:
            runs = split_into_runs(indexes)
            bounds = itertools.pairwise(itertools.accumulate(map(len, runs), initial=0))
            parts_by_axis.append(list(zip(runs, itertools.starmap(slice, bounds), strict=True)))
        # Without the chunk cache of this second handle, each run of elements would be one read.
        with h5py.File(self._handle.file, "r") as root:
            dataset = root[self.name]
            for parts in itertools.product(*parts_by_axis):
                box, destination = [run for run, _ in parts], [target for _, target in parts]
                output[tuple(destination) or ...] = self._read_box(dataset, box)
        return output

    def _read_box(self, dataset: h5py.Dataset, box: Sequence[range]) -> NDArray[Any]:
        key = tuple(map(convert_to_indexer, box))
        if self.dtype.kind not in "iuf":
            source = dataset.asstr() if self._is_text else dataset
            return np.asarray(source[(*key, ...)], self.dtype)
        # With filling off, HDF5 leaves the destination of a chunk that is not stored unchanged.
        values = self._create_output(box)
        dataset.read_direct(values, key)
        return values

    def _decode_chunk(self, chunk: ChunkSelection, offset: int, content: bytes) -> NDArray[Any]:
        """Returns the selected elements of a filtered chunk, which has `content` at `offset`."""
        origin = map(int.__mul__, chunk.grid_index, self.chunk_shape)
        axes = list(map(compress_indexes, map(shift_indexes, chunk.local_indexes, origin)))
        box = [i if isinstance(i, range) else range(i[0], i[-1] + 1) for i in axes]
        with self._handle.file.provide_range(offset, content):
            values = self._read_box(self._dataset, box)
        positions = [range(len(i)) if isinstance(i, range) else i - i[0] for i in axes]
        return np.asarray(values[build_outer_indexer(positions)])

    def _plan_chunk_reads(self, selection: Selection, chunks: list[ChunkSelection]) -> ReadPlan:
        located = [(c, location) for c in chunks if (location := self._locations[c.grid_index])]
        chunk_shape, dtype = self._stored.chunks or self._stored.shape, self._stored.dtype
        reads, read_bounds = [], [0]
        for chunk, (offset, length) in located:
            array = StoredArray.from_shape(offset, dtype, chunk_shape)
            batches = (
                [[[offset, length]]]
                if self._is_filtered
                else array.build_pattern_batches(chunk.local_indexes)
            )
            reads += [Read(self.url, patterns) for patterns in batches]
            read_bounds.append(len(reads))

        def extract_chunk(index: int, results: Sequence[bytes]) -> NDArray[Any]:
            chunk, location = located[index]
            content = b"".join(results[read_bounds[index] : read_bounds[index + 1]])
            if self._is_filtered:
                return self._decode_chunk(chunk, location.offset, content)
            return np.frombuffer(content, dtype).reshape(list(map(len, chunk.local_indexes)))

        def extract_values(results: Sequence[bytes]) -> NDArray[Any]:
            if len(chunks) == len(located) == 1:
                return extract_chunk(0, results)
            output = (
                np.empty(list(map(len, selection)), self.dtype)
                if len(chunks) == len(located)
                else self._create_output(selection)
            )
            for index, (chunk, _) in enumerate(located):
                output[chunk.destination] = extract_chunk(index, results)
            return output

        return ReadPlan(reads, extract_values)

    def _locate_chunks(self, grid_indexes: set[_GridIndex]) -> None:
        """Adds each of `grid_indexes` to `_locations`, with None if the chunk is not stored."""
        if not (unknown := {index for index in grid_indexes if index not in self._locations}):
            return
        dataset, chunk_shape = self._dataset, self._stored.chunks
        if chunk_shape is None:
            offset = dataset.id.get_offset()
            location = None if offset is None else _Location(offset, dataset.nbytes)
            self._locations.update(dict.fromkeys(unknown, location))
            return
        origins = {tuple(map(int.__mul__, index, chunk_shape)): index for index in unknown}

        def visit_chunk(chunk: h5py.h5d.StoreInfo) -> bool | None:
            if chunk.chunk_offset in origins:
                location = _Location(chunk.byte_offset, chunk.size)
                self._locations[origins.pop(chunk.chunk_offset)] = location
            # Any value but None ends the iteration.
            return not origins or None

        # A lookup by coordinates scans the index once per chunk.
        if _has_chunk_iteration():
            dataset.id.chunk_iter(visit_chunk)
        else:
            for origin in list(origins):
                visit_chunk(dataset.id.get_chunk_info_by_coord(origin))
        self._locations.update(dict.fromkeys(origins.values()))


def open_netcdf4(storage: Storage, url: str, file: StorageFile, group_path: str) -> EncodedDataset:
    """Opens one group of `file`, which is at `url`."""
    handle = Handle(file)
    try:
        return handle.call_locked(partial(_read_group, storage, url, handle, group_path))
    except BaseException:
        handle.release()
        raise


def _read_group(storage: Storage, url: str, handle: Handle, group_path: str) -> EncodedDataset:
    try:
        root = handle.get_root()
    except OSError as error:
        if type(error) is not OSError:
            raise
        raise InvalidRequestError(f"{url} is not a NetCDF file: {error}") from None
    group = _open_group(root, url, group_path)
    # Closing a handle of its own would take time in proportion to all open files.
    with h5netcdf.File(root, "r", decode_vlen_strings=True, phony_dims="access") as netcdf_file:
        store = xr.backends.H5NetCDFStore(netcdf_file, group=group_path or None, mode="r")
        variables, attributes = store.load()  # type: ignore[no-untyped-call]
        encoding = store.get_encoding()  # type: ignore[no-untyped-call]
    datasets, sizes = {}, defaultdict[Hashable, int](int)
    for name, variable in variables.items():
        stored_name = name or UNNAMED_VARIABLE
        prefixed_name = _NON_COORDINATE_PREFIX + stored_name
        dataset = datasets[name] = group[prefixed_name if prefixed_name in group else stored_name]
        # h5netcdf takes the length of an unlimited dimension from a coordinate with several
        # axes, which may lack the last records.
        for dimension, *lengths in zip(variable.dims, variable.shape, dataset.shape, strict=True):
            sizes[dimension] = max(sizes[dimension], *lengths)
    arrays: dict[Hashable, EncodedArray] = {}
    for name, variable in variables.items():
        shape = tuple(sizes[dimension] for dimension in variable.dims)
        path, chunk_shape = datasets[name].name, _find_transfer_shape(datasets[name])
        arrays[name] = NetCdf4Array(storage, url, handle, path, variable, shape, chunk_shape)
        variable.encoding["source"] = f"cep://{url}"
        if variable.encoding.get("compression") is not None:
            # xarray has `zlib` for the only filter that each of its engines can write.
            for key in _FILTER_ENCODING_KEYS:
                variable.encoding.pop(key, None)
        variable.attrs = _decode_attributes(variable.attrs)
    attributes = _decode_attributes(attributes)
    return EncodedDataset(variables, arrays, attributes, encoding, handle.release)


def _find_transfer_shape(dataset: h5py.Dataset) -> tuple[int, ...]:
    is_filtered = dataset.id.get_create_plist().get_nfilters() > 0
    chunk_shape: tuple[int, ...] | None = dataset.chunks
    if chunk_shape and (is_filtered or math.prod(chunk_shape) <= _MAX_UNDIVIDED_ELEMENT_COUNT):
        return chunk_shape
    return (1,) * len(dataset.shape)


def _decode_attributes(attributes: Mapping[str, Any]) -> dict[str, Any]:
    """Decodes text as UTF-8, like netCDF4. h5netcdf takes text of type `char` for ASCII."""
    return {
        name: value.encode(errors="surrogateescape").decode(errors="replace")
        if isinstance(value, str)
        else value
        for name, value in attributes.items()
    }


def _open_group(root: h5py.File, url: str, path: str) -> h5py.Group:
    """Returns the group at `path`, after checking each group that h5netcdf will scan."""
    group = root
    _check_members(group, url)
    for name in filter(None, path.split("/")):
        if not isinstance(group := group.get(name), h5py.Group):
            raise InvalidRequestError(f"{url} has no group {path!r}")
        _check_members(group, url)
    return group


def _check_members(group: h5py.Group, url: str) -> None:
    """Refuses a member whose metadata is in another file, for which HDF5 would open this one."""

    def find_external_link(name: bytes, link: h5py.h5l.LinkInfo) -> bytes | None:
        return name if link.type == h5py.h5l.TYPE_EXTERNAL else None

    links = {name: group.get(name, getlink=True) for name in group}
    # A soft link can lead to an external link anywhere in the file.
    if not all(isinstance(link, h5py.HardLink) for link in links.values()) and (
        link_name := group.file.id.links.visit(find_external_link, info=True)
    ):
        raise InvalidRequestError(
            f"{url} has the HDF5 external link {link_name.decode()!r}; read its target file"
        )
    for name in links:
        member = h5py.h5o.open(group.id, name.encode())
        if isinstance(member, h5py.h5d.DatasetID) and _has_unlimited_mapping(member):
            raise InvalidRequestError(
                f"variable {name!r} of {url} is an HDF5 virtual dataset; read its source files"
            )


def _has_unlimited_mapping(dataset: h5py.h5d.DatasetID) -> bool:
    """Returns whether `dataset` is virtual, with a shape that can depend on its source files."""
    properties = dataset.get_create_plist()
    return properties.get_layout() == h5py.h5d.VIRTUAL and any(
        h5py.h5s.UNLIMITED in properties.get_virtual_vspace(index).get_simple_extent_dims(True)
        for index in range(properties.get_virtual_count())
    )


def _has_chunk_iteration() -> bool:
    """Returns False for an h5py that was built with HDF5 before 1.10.10 or 1.12.3."""
    return hasattr(h5py.h5d.DatasetID, "chunk_iter")

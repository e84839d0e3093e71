"""The files of a dataset. They open on demand, and their variables are decoded on demand."""

import itertools
import uuid
import weakref
from collections import deque
from collections.abc import Container, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from xarray.conventions import decode_cf_variables

from cep._formats import EncodedArray, EncodedDataset
from cep._formats.opener import Batch, BatchOpener, Opener
from cep._storage import ClusterStorage, Storage
from cep._times import check_index_times, decode_plain_times, has_time_units
from cep.client import check_digest
from cep.errors import InvalidRequestError

_FIRST_BATCH_SIZE = 32
_TIME_KEYS, _PACKING_KEYS = ("units", "calendar"), ("scale_factor", "add_offset")


@dataclass
class DatasetOptions:
    """The arguments of `read_dataset` that say which files form a dataset, and how."""

    urls: list[str]
    group: str | None
    concat_dim: str | None
    share_index: bool | str | None
    decode_options: Mapping[str, Any]

    def __post_init__(self) -> None:
        if not isinstance(self.share_index, bool | str | None):
            raise TypeError(f"share_index is {self.share_index!r}; expected a bool or a name")
        if self.share_index is not None and self.concat_dim is None:
            raise InvalidRequestError(f"share_index={self.share_index!r} needs concat_dim")


def expand_iterators(decode_options: Mapping[str, Any]) -> dict[str, Any]:
    """Turns each iterator into a list, since the first file would exhaust it."""
    return {k: list(v) if isinstance(v, Iterator) else v for k, v in decode_options.items()}


def rename_axes(variable: xr.Variable) -> xr.Variable:
    """Gives each axis a name of its own. xarray cannot index a dimension that is repeated."""
    renamed = variable.to_base_variable()
    renamed.dims = tuple(f"axis_{axis}" for axis in range(variable.ndim))
    return renamed


class VariableSchema(NamedTuple):
    """A decoded variable without its values."""

    dims: tuple[Hashable, ...]
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    attrs: dict[Any, Any]
    encoding: dict[Any, Any]

    @classmethod
    def from_variable(cls, variable: xr.Variable) -> "VariableSchema":
        return cls(variable.dims, variable.shape, variable.dtype, variable.attrs, variable.encoding)


class FileSchema(NamedTuple):
    """The fields of a file's decoded `xarray.Dataset`. Files share the parts that are equal."""

    variables: dict[Hashable, VariableSchema]
    coords: dict[Hashable, None]
    data_vars: dict[Hashable, None]
    xindexes: dict[Hashable, None]
    sizes: dict[Hashable, int]
    attrs: Mapping[Any, Any]
    encoding: dict[Any, Any]


class OpenFile:
    """One file, and those of its variables that have been decoded. Threads may share it."""

    def __init__(self, url: str, encoded: EncodedDataset, options: Mapping[str, Any]) -> None:
        self.url, self.encoded, self.options = url, encoded, options
        self.variables: dict[Hashable, xr.Variable] = {}
        self.index_names: Container[Hashable] = ()
        self._axis_variables: dict[Hashable, xr.Variable] = {}

    def get_variable(self, name: Hashable) -> xr.Variable:
        """Returns a decoded variable. Unless it is an index, its values load on demand."""
        if name not in self.variables:
            if name not in self.encoded.variables:
                raise InvalidRequestError(f"{self.url} has no variable {name!r}")
            self.variables.update(self.decode_variables([name]))
        return self.variables[name]

    def get_axis_variable(self, name: Hashable) -> xr.Variable:
        """Returns `rename_axes` of a decoded variable."""
        if name not in self._axis_variables:
            self._axis_variables[name] = rename_axes(self.get_variable(name))
        return self._axis_variables[name]

    def get_source(self, name: Hashable) -> EncodedArray | None:
        """Returns the stored values of a variable, or None if it is an index in memory."""
        return None if name in self.index_names else self.encoded.arrays[name]

    def decode_variables(self, names: Iterable[Hashable]) -> Mapping[Hashable, xr.Variable]:
        """Returns what `xarray.decode_cf` does for `names`, which may depend on the others."""
        stored, selected = self.encoded.variables, set(names)
        # xarray adds attributes to the bounds of a time.
        own = self.encoded.build_variables(selected.union(_list_bounds(stored, stored)))
        options = {**self.options, "drop_variables": stored.keys() - selected}
        return decode_cf_variables({**stored, **own}, {}, **options)[0]


class _Template(NamedTuple):
    """The first file of a structure, which `xarray.decode_cf` has decoded."""

    file: OpenFile
    schema: FileSchema
    indexes: dict[tuple[Hashable, bytes], xr.Variable]
    """The decoded indexes of later files with the same attributes, by name and stored values."""


class FileSet:
    """The files `options.urls`, by their index. Threads may share it.

    A pickle has no file. The copies in one process are one object, which opens each file once.
    """

    def __init__(
        self, storage: Storage, options: DatasetOptions, digests: Mapping[str, str] | None = None
    ) -> None:
        decode_options = expand_iterators(options.decode_options)
        self.storage, self.options = storage, replace(options, decode_options=decode_options)
        self.digests = dict(digests or {})
        """The digest of each version. A file of a version with another one does not open."""
        self._token = uuid.uuid4().hex
        self._files: dict[int, OpenFile] = {}
        group = (options.group or "").strip("/")
        # A download records the reads of the libraries, in order to replay them.
        self._cluster = storage if type(storage) is ClusterStorage else None
        self._opener = (
            BatchOpener(self._cluster, group)
            if self._cluster is not None and len(options.urls) > 1
            else Opener(storage, group)
        )

    def __reduce__(self) -> tuple[Any, ...]:
        return _restore_file_set, (self._token, self.storage, self.options, self.digests)

    def __deepcopy__(self, _memo: object) -> "FileSet":
        return self

    def __dask_tokenize__(self) -> object:
        return self.digests, vars(self.options)

    def open_files(self, indexes: Iterable[int]) -> None:
        """Opens those of `indexes` together that are not open yet."""
        for _ in self._iter_batches(sorted({i for i in indexes if i not in self._files})):
            pass

    def get_file(self, index: int) -> OpenFile:
        if index not in self._files:
            self.open_files([index])
        return self._files[index]

    def close(self) -> None:
        """Frees the handles of the libraries. A later read opens its own."""
        for file in self._files.copy().values():
            file.encoded.release_handle()

    def check_digests(self, urls: Iterable[str]) -> None:
        """Records the digests of the versions in `urls`, or compares them with those on record."""
        for version, digest in self._cluster.find_digests(urls).items() if self._cluster else ():
            check_digest(version, digest, self.digests.setdefault(version, digest))

    def _iter_batches(self, indexes: Sequence[int]) -> Iterator[tuple[list[OpenFile], Batch]]:
        size = self._opener.batch_size
        # A small first batch tells the opener which blocks the others need.
        starts = [0, *range(min(size, _FIRST_BATCH_SIZE), len(indexes), size)] if indexes else []
        for start, stop in itertools.pairwise([*starts, len(indexes)]):
            urls = [self.options.urls[index] for index in indexes[start:stop]]
            with self._opener.open_batch(urls) as batch:
                self.check_digests(urls)
                items = zip(indexes[start:stop], urls, batch.datasets, strict=True)
                options = self.options.decode_options
                yield (
                    [self._files.setdefault(i, OpenFile(u, d, options)) for i, u, d in items],
                    batch,
                )

    def read_schemas(self, checks_times: bool) -> list[FileSchema]:
        """Opens all files, and decodes each by its own attributes, as far as its schema needs."""
        templates: dict[Hashable, _Template] = {}
        schemas: list[FileSchema] = []
        for files, batch in self._iter_batches(range(len(self.options.urls))):
            decoded, arrays = {}, []
            for file in files:
                structure = file.encoded.structure
                if template := templates.get(structure):
                    arrays += [
                        file.encoded.arrays[name]
                        for name, item in template.schema.variables.items()
                        if name in template.schema.xindexes
                        or (name == self.options.concat_dim and not item.dims)
                    ]
                    continue
                decoded[file] = template = self._decode_file(file, checks_times)
                if structure is not None:
                    templates[structure] = template
                if len(self.options.urls) > 1:
                    file.encoded.release_handle()
            batch.cache_values(arrays)
            schemas += [
                decoded[file].schema
                if file in decoded
                else _derive_schema(templates[file.encoded.structure], file)
                for file in files
            ]
        return schemas

    def _decode_file(self, file: OpenFile, checks_times: bool) -> _Template:
        with ExitStack() as stack:
            reads = {
                name: stack.enter_context(array.record_values())
                for name, array in file.encoded.arrays.items()
            }
            dataset = xr.decode_cf(file.encoded, **self.options.decode_options)
        for name in dataset.xindexes if checks_times else ():
            check_index_times(file.url, name, dataset.variables[name], reads[name])
        file.variables.update(dataset.variables)
        schema = FileSchema(
            {name: VariableSchema.from_variable(item) for name, item in file.variables.items()},
            dict.fromkeys(dataset.coords),
            dict.fromkeys(dataset.data_vars),
            dict.fromkeys(dataset.xindexes),
            dict(dataset.sizes),
            dataset.attrs,
            dataset.encoding,
        )
        file.index_names = schema.xindexes
        return _Template(file, schema, {})


def _list_bounds(
    variables: Mapping[Hashable, xr.Variable], names: Iterable[Hashable]
) -> list[Hashable]:
    bounds = (variables[name].attrs.get("bounds") for name in names)
    return [name for name in bounds if isinstance(name, str) and name in variables]


def _find_changes(template: _Template, file: OpenFile) -> dict[Hashable, dict[Any, Any]]:
    """Returns the attributes of each variable that `file` decodes otherwise than `template`."""
    original, stored = template.file.encoded.variables, file.encoded.variables
    changes = {name: item.attrs for name, item in stored.items() if item is not original[name]}
    for name, attributes in list(changes.items()):
        for bounds in _list_bounds(stored, [name]):
            inherited = {key: attributes[key] for key in _TIME_KEYS if key in attributes}
            changes[bounds] = inherited | stored[bounds].attrs
    return {name: item for name, item in changes.items() if name in template.schema.variables}


def _derive_schema(template: _Template, file: OpenFile) -> FileSchema:
    """Decodes the indexes of `file`, and each variable whose type may differ from `template`."""
    schema, changes = template.schema, _find_changes(template, file)
    variables, remaining_names = dict(schema.variables), []
    for name, item in schema.variables.items():
        if name not in schema.xindexes and _has_value_dependent_type(item):
            remaining_names.append(name)
        elif (attributes := changes.get(name)) is None:
            continue
        elif _has_same_type(item, attributes):
            keys = item.encoding.keys() & attributes.keys() & {*_TIME_KEYS, *_PACKING_KEYS}
            encoding = item.encoding | {key: attributes[key] for key in keys}
            own_attributes = {key: attributes[key] for key in item.attrs}
            variables[name] = item._replace(attrs=own_attributes, encoding=encoding)
        else:
            remaining_names.append(name)
    for name, variable in (
        file.decode_variables(remaining_names) if remaining_names else {}
    ).items():
        variables[name] = VariableSchema.from_variable(variable)
    for name in schema.xindexes:
        array = file.encoded.arrays[name]
        is_shared = array.cached_values is not None and name not in changes
        key = name, array.cached_values.tobytes() if array.cached_values is not None else b""
        if not is_shared or (index := template.indexes.get(key)) is None:
            index = _decode_index(file, name, variables[name])
            if is_shared:
                template.indexes[key] = index
        file.variables[name], array.cached_values = index, None
        if index.dtype != variables[name].dtype:
            variables[name] = variables[name]._replace(dtype=index.dtype)
    file.index_names = schema.xindexes
    attributes = {name: file.encoded.attributes[name] for name in schema.attrs}
    return schema._replace(variables=variables, attrs=attributes)


def _has_value_dependent_type(variable: VariableSchema) -> bool:
    """xarray fits the length of strings to their values, and refines a unit of time for them."""
    if variable.dtype.kind in "mM":
        return np.datetime_data(variable.dtype)[0] != "ns"
    return variable.dtype.kind == "U"


def _has_same_type(original: VariableSchema, attributes: Mapping[Any, Any]) -> bool:
    """Returns whether `attributes` select the conversions that have led to `original`.

    The type of times also depends on their values, which a read checks.
    """
    old = original.encoding | original.attrs
    is_time = has_time_units(original.encoding) and has_time_units(attributes)
    keys = ("missing_value", *(() if is_time else _TIME_KEYS))
    return (
        "dtype" not in attributes
        and all(type(old.get(k)) is type(attributes.get(k)) for k in (*keys, *_PACKING_KEYS))
        and not any(isinstance(old.get(key), np.ndarray) for key in (*keys, *_PACKING_KEYS))
        and all(old.get(key) == attributes.get(key) for key in keys)
    )


def _decode_index(file: OpenFile, name: Hashable, schema: VariableSchema) -> xr.Variable:
    array, attributes = file.encoded.arrays[name], file.encoded.variables[name].attrs
    if array.cached_values is not None and (
        (times := decode_plain_times(array.cached_values, attributes, file.options)) is not None
    ):
        return xr.Variable(schema.dims, times, schema.attrs, schema.encoding, fastpath=True)
    with array.record_values() as reads:
        variable = file.decode_variables([name])[name].to_index_variable()
    check_index_times(file.url, name, variable, reads)
    return variable


_restored_sets: weakref.WeakValueDictionary[str, FileSet] = weakref.WeakValueDictionary()
# A worker of dask may unpickle a set for each task, and keep none in between.
_recent_sets: deque[FileSet] = deque(maxlen=8)


def _restore_file_set(
    token: str, storage: Storage, options: DatasetOptions, digests: Mapping[str, str]
) -> FileSet:
    """Reads nothing, since a worker of dask.distributed exits if it cannot unpickle a task."""
    if (files := _restored_sets.get(token)) is None:
        files = _restored_sets[token] = FileSet(storage, options, digests)
        files._token = token
        _recent_sets.append(files)
    return files

"""The file of `DatasetReader.save`. docs/formats.md describes it."""

import gzip
import json
import os
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from xarray.core import indexing

from cep._arguments import split_url
from cep._combination import CombinedDataset, combine_files
from cep._description import write_atomically
from cep._files import DatasetOptions, FileSet
from cep._lazy import wrap_array
from cep._shared_indexes import UnconfirmedPlacement
from cep._storage import ClusterStorage
from cep._tile_table import TileTable
from cep._tiles import TiledArray
from cep._typed_json import decode_value, encode_value
from cep.errors import InvalidRequestError

_FORMAT_KEY, _FORMAT_VERSION = "cep_reader", 2
_PREFIX = f'{{"{_FORMAT_KEY}":'.encode()
_MAX_JSON_BYTES = 1 << 30
_ARRAY_FIELDS = ("shape", "dtype", "chunk_shape", "conflict_remedy")


def save_dataset(combined: CombinedDataset, path: Path) -> None:
    """Replaces `path` atomically and durably, unless that is a file of another kind."""
    if os.path.lexists(path) and not (path.is_file() and _is_replaceable(path)):
        raise InvalidRequestError(
            f"{path} was not written by DatasetReader.save; remove it, or choose another path"
        )
    fields = {name: encode_value(value) for name, value in _list_fields(combined).items()}
    content = json.dumps({_FORMAT_KEY: _FORMAT_VERSION, **fields}, separators=(",", ":")).encode()
    if len(content) > _MAX_JSON_BYTES:
        raise InvalidRequestError(
            f"the metadata has {len(content)} bytes; the limit is {_MAX_JSON_BYTES}"
        )
    write_atomically(path, gzip.compress(content, 6, mtime=0))


def load_dataset(storage: ClusterStorage, path: Path) -> CombinedDataset:
    """Raises `InvalidRequestError` if `path` is damaged, or if a version has another digest."""
    with path.open("rb") as file:
        try:
            with gzip.open(file) as decompressed:
                content = b"".join(_iter_blocks(decompressed))
            if not content.startswith(_PREFIX):
                raise ValueError(f"it does not start with {_PREFIX.decode()}")
            fields = json.loads(content)
            version = fields.pop(_FORMAT_KEY)
            if version in (1, _FORMAT_VERSION):
                combined = _build_dataset(storage, {k: decode_value(v) for k, v in fields.items()})
        except (
            ArithmeticError,
            AttributeError,
            EOFError,
            LookupError,
            RecursionError,
            TypeError,
            ValueError,
            gzip.BadGzipFile,
            zlib.error,
        ) as error:
            raise InvalidRequestError(
                f"{path} is damaged, or was not written by DatasetReader.save: {error!r:.300}"
            ) from None
    if version not in (1, _FORMAT_VERSION):
        raise InvalidRequestError(
            f"{path} has format {version!r}; this release reads formats 1 to {_FORMAT_VERSION}"
        )
    combined.files.check_digests(combined.files.options.urls)
    if version == 1 and len(combined.files.options.urls) > 1:
        # Format 1 has the types of the first file, which may have truncated the saved indexes.
        return combine_files(combined.files)
    return combined


def _iter_blocks(file: gzip.GzipFile) -> Iterator[bytes]:
    while block := file.read(1 << 20):
        if file.tell() > _MAX_JSON_BYTES:
            raise ValueError(f"its content exceeds {_MAX_JSON_BYTES} bytes")
        yield block


def _is_replaceable(path: Path) -> bool:
    """Returns whether `path` is empty, or starts like a saved dataset."""
    try:
        with gzip.open(path) as file:
            return file.read(len(_PREFIX)) in (b"", _PREFIX)
    except (EOFError, gzip.BadGzipFile, zlib.error):
        return False


def _list_fields(combined: CombinedDataset) -> dict[str, object]:
    dataset, variables = combined.dataset, {}
    table_indexes: dict[TileTable, int] = {}
    for name, variable in dataset.variables.items():
        fields = {key: getattr(variable, key) for key in ("dims", "attrs", "encoding")}
        if name in dataset.xindexes:
            fields["values"] = variable.values
        else:
            array = combined.arrays[name]
            fields |= {key: getattr(array, key) for key in _ARRAY_FIELDS}
            fields["table"] = table_indexes.setdefault(array.tiles, len(table_indexes))
        variables[name] = fields
    placement = combined.unconfirmed_placement
    return {
        "digests": combined.files.digests,
        "options": vars(combined.files.options),
        "attrs": dataset.attrs,
        "encoding": dataset.encoding,
        "coords": list(dataset.coords),
        "variables": variables,
        "tables": [(table.file_indexes, table.bounds) for table in table_indexes],
        "placement_errors": combined.placement_errors,
        "variable_errors": combined.variable_errors,
        "unconfirmed_placement": placement and tuple(placement),
        "mixed_range_names": combined.mixed_range_names,
    }


def _build_dataset(storage: ClusterStorage, fields: dict[str, Any]) -> CombinedDataset:
    options = DatasetOptions(**fields["options"])
    versions = {version for version, digest in fields["digests"].items() if isinstance(digest, str)}
    if {split_url(url)[0] for url in options.urls} != versions:
        raise ValueError("its digests are not those of its URLs")
    files = FileSet(storage, options, fields["digests"])
    tables = [TileTable(*(a.astype(np.intp, casting="safe") for a in t)) for t in fields["tables"]]
    variables, arrays = {}, {}
    for name, item in fields["variables"].items():
        if (values := item.get("values")) is None:
            arguments = {key: item[key] for key in _ARRAY_FIELDS}
            arrays[name] = TiledArray(files, name, tiles=tables[item["table"]], **arguments)
            _check_array(arrays[name], item["dims"])
            values = wrap_array(arrays[name])
        else:
            # For a numpy array xarray imports dask, which takes longer than all of this.
            index = pd.Index(values, dtype=object if values.dtype == object else None)
            values = indexing.PandasIndexingAdapter(index, values.dtype)
        variables[name] = xr.Variable(item["dims"], values, item["attrs"], item["encoding"])
    dataset = xr.Dataset(variables, attrs=fields["attrs"]).set_coords(fields["coords"])
    dataset.encoding = fields["encoding"]
    if dataset.variables.keys() - dataset.xindexes.keys() != arrays.keys():
        raise ValueError("a variable that is no index has values")
    placement = fields["unconfirmed_placement"]
    errors = dict(fields["placement_errors"]), dict(fields["variable_errors"])
    unconfirmed = placement and UnconfirmedPlacement(*placement)
    mixed_range_names = list(fields.get("mixed_range_names", ()))
    return CombinedDataset(files, dataset, arrays, True, *errors, unconfirmed, mixed_range_names)


def _check_array(array: TiledArray, dimensions: tuple[object, ...]) -> None:
    indexes, bounds = array.tiles.file_indexes, array.tiles.bounds
    if (
        dimensions == (array.name,)
        or bounds.shape != (*indexes.shape, 3, len(array.shape))
        or indexes.ndim != 1
        or np.any((indexes < 0) | (indexes >= len(array.files.options.urls)))
        or len(array.chunk_shape) != len(array.shape)
    ):
        raise ValueError(f"the table of variable {array.name!r} is invalid")

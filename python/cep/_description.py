"""`OUTPUT.dataset.json`, which says which selection of which dataset an output has."""

import inspect
import json
import os
import uuid
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from cep._coordinates import DimensionIndexes
from cep._recording import Listing
from cep.errors import InvalidRequestError

SUFFIX = ".dataset.json"
_FORMAT_KEY, _FORMAT_VERSION = "cep_dataset", 2
_CODER_NAMES = ("CFDatetimeCoder", "CFTimedeltaCoder")


@dataclass
class DatasetSelection:
    """The arguments of `download_dataset`, with resolved globs and coordinates."""

    urls: list[str]
    group: str | None
    concat_dim: str | None
    decode_options: Mapping[str, Any]
    variables: list[str] | None
    indexes: DimensionIndexes

    def format_json(self) -> str:
        """Raises `InvalidRequestError` if a decoding option has no representation."""
        return json.dumps(vars(self), default=_encode_value, sort_keys=True)


@dataclass
class Description:
    """`digest` is that of the version, which the index of the output repeats."""

    digest: str
    selection: DatasetSelection
    listing: Listing
    format_version: int = _FORMAT_VERSION

    def write_file(self, path: Path) -> None:
        """Replaces the file `path` atomically and durably."""
        content = {
            _FORMAT_KEY: self.format_version,
            "digest": self.digest,
            "selection": vars(self.selection),
            "listing": vars(self.listing),
        }
        temporary = path.with_name(f".cep-{uuid.uuid4().hex}")
        try:
            with temporary.open("x") as file:
                json.dump(content, file, default=_encode_value, sort_keys=True)
                file.flush()
                os.fsync(file.fileno())
            temporary.replace(path)
        finally:
            temporary.unlink(missing_ok=True)
        directory = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

    @classmethod
    def parse_file(cls, path: Path) -> "Description":
        """Raises `InvalidRequestError` if the file `path` is not a description."""
        try:
            content = json.loads(path.read_bytes(), object_hook=_decode_value)
            if (version := content[_FORMAT_KEY]) not in range(1, _FORMAT_VERSION + 1):
                raise ValueError(f"its format is {version}; expected 1 to {_FORMAT_VERSION}")
            selection = DatasetSelection(**content["selection"])
            for dimension, indexes in selection.indexes.items():
                if isinstance(indexes, list):
                    selection.indexes[dimension] = np.array(indexes, np.intp)
            return cls(content["digest"], selection, Listing(**content["listing"]), version)
        except (AttributeError, LookupError, TypeError, ValueError) as error:
            raise InvalidRequestError(f"{path} does not describe a dataset: {error!r}") from None


def _encode_value(value: object) -> object:
    type_name = type(value).__name__
    if isinstance(value, range):
        return {"cep_type": type_name, "arguments": [value.start, value.stop, value.step]}
    if type_name in _CODER_NAMES:
        names = inspect.signature(type(value)).parameters
        return {"cep_type": type_name, "arguments": [getattr(value, name) for name in names]}
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, Iterable):
        return sorted(value)
    raise InvalidRequestError(f"the decoding option {value!r} cannot be stored with a download")


def _decode_value(fields: dict[str, Any]) -> object:
    match fields:
        case {"cep_type": "range", "arguments": arguments}:
            return range(*arguments)
        case {"cep_type": type_name, "arguments": arguments} if type_name in _CODER_NAMES:
            return getattr(xr.coders, type_name)(*arguments)
    return fields

"""`OUTPUT.dataset.json`, which says which selection of which dataset an output has."""

import inspect
import json
import os
import uuid
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from cep._coordinates import DimensionIndexes
from cep._files import DatasetOptions
from cep._recording import Listing
from cep.errors import InvalidRequestError

SUFFIX = ".dataset.json"
_FORMAT_KEY, FORMAT_VERSION = "cep_dataset", 3
_CODER_NAMES = ("CFDatetimeCoder", "CFTimedeltaCoder")


@dataclass
class DatasetSelection(DatasetOptions):
    """The arguments of `download_dataset`, with resolved globs and coordinates."""

    variables: list[str] | None
    indexes: DimensionIndexes

    def format_json(self) -> str:
        """Raises `InvalidRequestError` if a decoding option has no representation."""
        return format_json(vars(self))

    def equals(self, other: "DatasetSelection") -> bool:
        """Returns whether both have the same result. Unlike `==`, it compares arrays of indexes."""
        left, right = (
            replace(
                item,
                variables=item.variables and sorted(item.variables, key=str),
                # Its other values only choose how one placement is checked.
                share_index=False if item.share_index is False else None,
            ).format_json()
            for item in (self, other)
        )
        return left == right


@dataclass
class Description:
    """`digest` is that of the version, which the index of the output repeats."""

    digest: str
    selection: DatasetSelection
    listing: Listing
    format_version: int = FORMAT_VERSION

    def get_fields(self) -> dict[str, Any]:
        """Returns the content of the file."""
        return {
            _FORMAT_KEY: self.format_version,
            "digest": self.digest,
            "selection": vars(self.selection),
            "listing": vars(self.listing),
        }

    def write_file(self, path: Path) -> None:
        """Replaces the file `path` atomically and durably."""
        write_json(path, self.get_fields())

    @classmethod
    def from_fields(cls, fields: dict[str, Any]) -> "Description":
        """Reverses `get_fields`, after the conversion to JSON and back."""
        if (version := fields[_FORMAT_KEY]) not in range(1, FORMAT_VERSION + 1):
            raise ValueError(f"its format is {version}; expected 1 to {FORMAT_VERSION}")
        # Formats 1 and 2 lack this field.
        fields["selection"].setdefault("share_index", None)
        selection = DatasetSelection(**fields["selection"])
        if not isinstance(selection.variables, list | None):
            raise TypeError(f"its variables are {selection.variables!r}; expected a list")
        for dimension, indexes in selection.indexes.items():
            if isinstance(indexes, list):
                selection.indexes[dimension] = np.array(indexes, np.intp)
        return cls(fields["digest"], selection, Listing(**fields["listing"]), version)

    @classmethod
    def parse_file(cls, path: Path) -> "Description":
        """Raises `InvalidRequestError` if the file `path` is not a description."""
        try:
            return cls.from_fields(parse_json(path.read_bytes()))
        except (AttributeError, LookupError, TypeError, ValueError) as error:
            raise InvalidRequestError(f"{path} does not describe a dataset: {error!r}") from None


def check_replaceable(path: Path) -> None:
    """Refuses a file of another program at `path`. A crash may leave a description of zeros."""
    if os.path.lexists(path):
        prefix, head = f'{{"{_FORMAT_KEY}":'.encode(), None
        if path.is_file():
            with path.open("rb") as file:
                head = file.read(len(prefix))
        if head is None or not prefix.startswith(head.rstrip(b"\0")):
            raise InvalidRequestError(
                f"{path} was not written by cep; move it away, or choose another output"
            )


def format_json(value: object) -> str:
    """Returns `value` as JSON, including ranges, arrays and xarray's coders."""
    return json.dumps(value, default=_encode_value, sort_keys=True)


def parse_json(text: str | bytes) -> Any:  # noqa: ANN401
    """Reverses `format_json`, except that arrays become lists."""
    return json.loads(text, object_hook=_decode_value)


def write_json(path: Path, value: object) -> None:
    """Replaces the file `path` atomically and durably."""
    write_atomically(path, format_json(value).encode())


def write_atomically(path: Path, content: bytes) -> None:
    """Replaces the file `path` with `content`, durably."""
    temporary = path.with_name(f".cep-{uuid.uuid4().hex}")
    try:
        with temporary.open("xb") as file:
            file.write(content)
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

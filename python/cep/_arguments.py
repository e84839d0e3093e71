"""Converts URLs, slices and patterns to the tuples of the extension module."""

import operator
import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TypeAlias

from cep.errors import InvalidRequestError

PathArgument: TypeAlias = str | os.PathLike[str]
Pattern: TypeAlias = Sequence[int]
"""`(offset, length, stride, count, stride, count, ...)`, like a row of a selection file."""

NativePattern: TypeAlias = tuple[int, int, list[tuple[int, int]]]
NativeRead: TypeAlias = tuple[str, int, int, list[NativePattern] | None]

CONFIG_VARIABLE = "CEP_CONFIG"
_MAX_OFFSET = 2**63 - 1


def find_config(config: PathArgument | None) -> str:
    """Returns the absolute path of `config`, or of the file that `CEP_CONFIG` names."""
    path = config or os.environ.get(CONFIG_VARIABLE)
    if not path:
        raise InvalidRequestError(
            f"no cluster is configured: pass config=FILE or set {CONFIG_VARIABLE}"
        )
    return expand_path(path)


def expand_path(path: PathArgument) -> str:
    """Returns an absolute path. It keeps each `..`, whose target depends on symbolic links."""
    return str(Path(os.path.expanduser(path)).absolute())


def format_duration(duration: float | str) -> str:
    """Returns seconds in the syntax of the command line, which a text already has."""
    return duration if isinstance(duration, str) else f"{duration:.3f}s"


def format_rate(rate: float | str | None) -> str | None:
    """Returns `rate`, a number of bytes per second or a text, in the syntax of the command line."""
    return rate if rate is None or isinstance(rate, str) else f"{rate:.0f}"


def split_url(url: PathArgument) -> tuple[str, str]:
    """Splits `[cep://]NAME@VERSION[/path]` into the version and the path."""
    version, _, path = os.fspath(url).removeprefix("cep://").lstrip("/").partition("/")
    # The catalog ignores the same prefixes, and reports each path without them.
    path = path.strip("/")
    while path == "." or path.startswith("./"):
        path = path[2:].lstrip("/")
    return version, path


def is_latest(version: str) -> bool:
    """Returns whether `version` is the alias `NAME@latest`."""
    return version.endswith("@latest")


def join_url(version: str, path: str) -> str:
    """Reverses `split_url`, without the protocol."""
    return f"{version}/{path}" if path else version


def build_slice_read(path: str, start: int | None, end: int | None) -> NativeRead:
    """Returns the read of `file[start:end]`."""
    return path, _clamp_offset(start, 0), _clamp_offset(end, _MAX_OFFSET), None


def build_pattern_read(path: str, patterns: Iterable[Pattern]) -> NativeRead:
    """Returns the read of the union of `patterns`."""
    return path, 0, 0, convert_patterns(patterns)


def convert_patterns(patterns: Iterable[Pattern]) -> list[NativePattern]:
    """Checks `patterns`, and groups each one's strides and counts."""
    converted = []
    for pattern in patterns:
        fields = [operator.index(field) for field in pattern]
        if not fields or len(fields) % 2 or min(fields) < 0 or max(fields) > _MAX_OFFSET:
            raise InvalidRequestError(
                f"pattern {fields} is not (offset, length, stride, count, ...) "
                f"with each value from 0 to {_MAX_OFFSET}"
            )
        converted.append((fields[0], fields[1], list(zip(fields[2::2], fields[3::2], strict=True))))
    return converted


def _clamp_offset(offset: int | None, default: int) -> int:
    if offset is None:
        return default
    return max(-_MAX_OFFSET, min(operator.index(offset), _MAX_OFFSET))

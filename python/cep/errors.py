"""The exceptions of cep.

Zarr replaces a chunk with fill values when reading it raises `FileNotFoundError` or
`IsADirectoryError`. Only the two errors about a path of a sealed version derive from those.
"""

from collections.abc import Iterable
from typing import NamedTuple


class UnavailableRange(NamedTuple):
    """Requested bytes whose `reason` is "unreachable", "missing" or "corrupt"."""

    file: str
    offset: int
    length: int
    reason: str


class CepError(OSError):
    """The base class of all errors that the cluster or the client reports."""


class InvalidRequestError(CepError, ValueError):
    """The request can never succeed as it is."""


class VersionNotFoundError(InvalidRequestError):
    """The version is unknown, not sealed or removed. This says nothing about any of its files."""


class VersionRemovedError(VersionNotFoundError):
    """The version was sealed and then removed, so a reader may still have it open."""


class PathNotFoundError(CepError, FileNotFoundError):
    """The version has no such file or directory."""


class PathIsDirectoryError(CepError, IsADirectoryError):
    """The path of a read is a directory."""


class RetryError(CepError):
    """The operation may succeed later, for example when a leader has been elected."""


class UnavailableError(CepError):
    """The bytes in `ranges` exist, but have no reachable, intact source."""

    def __init__(self, message: str, ranges: Iterable[tuple[str, int, int, str]] = ()) -> None:
        super().__init__(message)
        self.ranges = [UnavailableRange(*fields) for fields in ranges]

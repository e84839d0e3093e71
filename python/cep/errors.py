"""The exceptions of cep.

Zarr replaces a chunk with fill values when reading it raises `FileNotFoundError` or
`IsADirectoryError`. Only the two errors about a path of a sealed version derive from those.
"""

from collections.abc import Iterable, Sequence

from cep._ranges import LazyRanges
from cep._ranges import UnavailableRange as UnavailableRange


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
    """The bytes in `ranges` exist, but have no reachable, intact source.

    `ranges` is a list of up to 100,000 entries, or else a sequence that generates them on demand.
    """

    def __init__(
        self, message: str, ranges: Iterable[tuple[str, int, int, str]] | str = ()
    ) -> None:
        super().__init__(message)
        self.ranges: Sequence[UnavailableRange] = (
            LazyRanges(ranges)
            if isinstance(ranges, str)
            else [UnavailableRange(*fields) for fields in ranges]
        )

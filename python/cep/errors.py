"""The exceptions of cep.

Zarr replaces a chunk with fill values when reading it raises `FileNotFoundError` or
`IsADirectoryError`. Only the two errors about a path of a sealed version derive from those.
"""

import functools
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Any

from cep._ranges import LazyRanges
from cep._ranges import UnavailableRange as UnavailableRange


def _has_zarr_2() -> bool:
    """Finds zarr-python without importing it. Its `storage` has been a package since version 3."""
    specification = find_spec("zarr")
    directories = specification and specification.submodule_search_locations or []
    return any(Path(directory, "storage.py").is_file() for directory in directories)


if TYPE_CHECKING:
    _BaseError = OSError
else:
    # zarr-python 2 takes every `OSError` for a chunk that was never written, or for an empty group.
    _BaseError = RuntimeError if _has_zarr_2() else OSError


class CepError(_BaseError):
    """The base class of all errors that the cluster or the client reports.

    Each instance is an `OSError`, except those of `prevent_zarr_2_fill_values`.
    """

    if _BaseError is not OSError:

        def __new__(cls, *arguments: object, **_: object) -> "CepError":
            error_type: type = cls
            error: CepError = OSError.__new__(_add_os_error_base(error_type), *arguments[:1])
            return error


@functools.cache
def _add_os_error_base(error_type: type) -> Any:  # noqa: ANN401
    """Returns `error_type` if it derives from `OSError`, and otherwise a subclass that does."""

    def reduce_error(error: CepError) -> tuple[Any, ...]:
        return error_type, error.args, vars(error)

    if issubclass(error_type, OSError):
        return error_type
    members = {"__module__": error_type.__module__, "__reduce__": reduce_error}
    return type(error_type.__name__, (error_type, OSError), members)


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


class _RangeError(CepError):
    """`ranges` is a list of up to 100,000 entries, or a sequence that generates them on demand."""

    def __init__(
        self, message: str, ranges: Iterable[tuple[str, int, int, str]] | str = ()
    ) -> None:
        super().__init__(message)
        self.ranges: Sequence[UnavailableRange] = (
            LazyRanges(ranges)
            if isinstance(ranges, str)
            else [UnavailableRange(*fields) for fields in ranges]
        )


class RetryError(_RangeError):
    """The operation may succeed later, or on another host.

    `ranges` has the bytes for which no holder has answered, although their loss is not confirmed.
    It is empty for other causes, such as a missing leader.
    """


class UnavailableError(_RangeError):
    """The bytes in `ranges` exist, but each holder has an expired lease, or says it lacks them."""


@contextmanager
def prevent_zarr_2_fill_values() -> Iterator[None]:
    """Raises a failure as a `RuntimeError` that is no `OSError`, if zarr-python 2 is installed.

    It keeps its class and attributes, unless that library was installed after `import cep`.
    """
    try:
        yield
    except (PathNotFoundError, PathIsDirectoryError):
        raise
    except CepError as error:
        loaded_version = getattr(sys.modules.get("zarr"), "__version__", "")
        if issubclass(CepError, OSError) and not loaded_version.startswith("2."):
            raise
        types = (item for item in type(error).__mro__ if not issubclass(item, OSError))
        error_type = next((item for item in types if issubclass(item, CepError)), RuntimeError)
        replacement = RuntimeError.__new__(error_type, *error.args)
        vars(replacement).update(vars(error))
        raise replacement from error

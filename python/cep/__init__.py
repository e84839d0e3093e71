"""Client of cep, a service for the verified transfer of byte ranges.

`Client` publishes, lists and reads bytes. `read_array` and `read_dataset` read a slice into
memory, `download_dataset` writes one to a file for `open_output`, and the fsspec protocol
`cep://NAME@VERSION/path` serves unmodified readers.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from cep._native import VERSION as __version__
from cep.errors import (
    CepError,
    InvalidRequestError,
    PathIsDirectoryError,
    PathNotFoundError,
    RetryError,
    UnavailableError,
    UnavailableRange,
    VersionNotFoundError,
    VersionRemovedError,
)

if TYPE_CHECKING:
    from cep.array import read_array
    from cep.client import Client
    from cep.dataset import DatasetReader, read_dataset
    from cep.filesystem import CepFileSystem
    from cep.output import download_dataset, open_output

__all__ = [
    "CepError",
    "CepFileSystem",
    "Client",
    "DatasetReader",
    "InvalidRequestError",
    "PathIsDirectoryError",
    "PathNotFoundError",
    "RetryError",
    "UnavailableError",
    "UnavailableRange",
    "VersionNotFoundError",
    "VersionRemovedError",
    "__version__",
    "download_dataset",
    "open_output",
    "read_array",
    "read_dataset",
]

# These are imported on first use: the `cep` command needs none of them, and xarray is optional.
_MODULE_NAMES = {
    "CepFileSystem": "cep.filesystem",
    "Client": "cep.client",
    "DatasetReader": "cep.dataset",
    "download_dataset": "cep.output",
    "open_output": "cep.output",
    "read_array": "cep.array",
    "read_dataset": "cep.dataset",
}

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        if name not in _MODULE_NAMES:
            raise AttributeError(f"module 'cep' has no attribute {name!r}")
        return getattr(import_module(_MODULE_NAMES[name]), name)

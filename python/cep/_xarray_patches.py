"""Corrects how xarray uses the datasets and files of cep under dask."""

# The state and the files of a manager have no annotations.
# ruff: noqa: ANN401

import functools
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from cep.errors import CepError


def bind_dask_names() -> None:
    """Makes the dask names of an opened dataset differ if its values may. Call it during the open.

    xarray names an array after the arguments of `open_dataset`. Those do not identify the content
    behind an alias, a glob or a name in another cluster, nor the values of a lazy indexer.
    """
    module = sys.modules.get("xarray.backends.api")
    if hasattr(module, "_chunk_ds"):
        _patch_chunking(module)


@functools.cache
def _patch_chunking(module: Any) -> None:
    chunk_dataset = module._chunk_ds

    @functools.wraps(chunk_dataset)
    def chunk_with_token(dataset: Any, source: Any, *arguments: Any, **tokens: Any) -> Any:
        if selections := list(_iter_selections(dataset)):
            tokens["cep_token"] = selections[0][0], [item[1:] for item in selections]
        elif isinstance(source, str) and "cep://" in source:
            # Another engine does not tell which content it has opened.
            tokens["cep_token"] = uuid.uuid4().hex
        return chunk_dataset(dataset, source, *arguments, **tokens)

    module._chunk_ds = chunk_with_token


def _iter_selections(dataset: Any) -> Iterator[Any]:
    """Yields the `get_identity` of each `SelectedArray` within the wrappers of xarray."""
    from xarray.core import indexing

    for variable in dataset.variables.values():
        array = variable._data
        while isinstance(array, indexing.ExplicitlyIndexed) and hasattr(array, "array"):
            array = array.array
        if hasattr(array, "get_identity"):
            yield array.get_identity()


def defer_open_errors() -> None:
    """Makes a `PickleableFileManager` raise at its first use. Call it before one gets its state.

    It reads the file's header while it is unpickled. dask.distributed does that outside of any
    task, and closes the worker after an exception there.
    """
    module = sys.modules.get("xarray.backends.file_manager")
    if manager_type := getattr(module, "PickleableFileManager", None):
        _patch_manager_type(manager_type)


@functools.cache
def _patch_manager_type(manager_type: Any) -> None:
    open_file = manager_type.__setstate__

    class UnopenedManager(manager_type):  # type: ignore[misc]
        """Tries to open its file at each use, and then becomes an ordinary manager."""

        def acquire(self, needs_lock: bool = True) -> Any:
            open_file(self, self.cep_state)
            self.__class__ = manager_type
            return manager_type.acquire(self, needs_lock)

        @contextmanager
        def acquire_context(self, needs_lock: bool = True) -> Iterator[Any]:
            yield self.acquire(needs_lock)

        def __reduce__(self) -> tuple[Any, ...]:
            return object.__new__, (manager_type,), self.cep_state

    def set_state(manager: Any, state: Any) -> None:
        try:
            open_file(manager, state)
        except CepError:
            manager.__class__, manager.cep_state = UnopenedManager, state

    manager_type.__setstate__ = set_state

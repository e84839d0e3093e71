"""Corrects how xarray's own engines use the files of the filesystem under dask."""

# The state and the files of a manager have no annotations.
# ruff: noqa: ANN401

import functools
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from cep.errors import CepError


def separate_alias_names() -> None:
    """Gives each open of `NAME@latest` its own dask names. Call it while the file is opened.

    xarray names an array after its URL and a local file's modification time. A computation with two
    versions of the alias would get the values of one.
    """
    module = sys.modules.get("xarray.backends.api")
    if hasattr(module, "_get_mtime"):
        _patch_modification_time(module)


@functools.cache
def _patch_modification_time(module: Any) -> None:
    get_time = module._get_mtime

    def get_token(source: Any) -> Any:
        is_alias = isinstance(source, str) and "cep://" in source and "@latest" in source
        return uuid.uuid4().hex if is_alias else get_time(source)

    module._get_mtime = get_token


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

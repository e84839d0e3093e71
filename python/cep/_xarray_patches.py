"""Lets a file of xarray be unpickled while its bytes are unavailable.

`PickleableFileManager` reads the file's header while it is unpickled. dask.distributed does that
outside of any task, and closes the worker after an exception there.
"""

# The state and the files of a manager have no annotations.
# ruff: noqa: ANN401

import functools
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from cep.errors import CepError


def defer_open_errors() -> None:
    """Makes such a manager raise at its first use instead. Call it before one gets its state."""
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

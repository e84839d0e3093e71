"""Replacements for the locks that a forked process could inherit from a thread that it lacks."""

import os
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar

_Value = TypeVar("_Value")


class ProcessLock:
    """A reentrant lock of which each process has its own, also after `fork` or pickling."""

    def __init__(self) -> None:
        self._locks: dict[int, threading.RLock] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return ProcessLock, ()

    def get_lock(self) -> "threading.RLock":
        """Returns the lock for a `with` statement.

        Its methods are native. A signal handler could raise within those of a Python class or of a
        generator, and leave it held.
        """
        return self._locks.setdefault(os.getpid(), threading.RLock())


class CachedProperty(Generic[_Value]):
    """`functools.cached_property` without the lock that it has before Python 3.12."""

    def __init__(self, compute_value: Callable[[Any], _Value]) -> None:
        self._compute_value, self.__doc__ = compute_value, compute_value.__doc__

    def __get__(self, instance: object, owner: type | None = None) -> _Value:
        if instance is None:
            return self  # type: ignore[return-value]
        name = self._compute_value.__name__
        value: _Value = vars(instance).setdefault(name, self._compute_value(instance))
        return value

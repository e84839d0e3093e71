"""Replacements for the locks that a forked process could inherit from a thread that it lacks."""

import os
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar

_Value = TypeVar("_Value")


class ProcessLock:
    """A lock of which each process has its own, also after `fork` or pickling."""

    def __init__(self) -> None:
        self._locks: dict[int, threading.Lock] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return ProcessLock, ()

    def acquire(self, blocking: bool = True) -> bool:
        return self._locks.setdefault(os.getpid(), threading.Lock()).acquire(blocking)

    def release(self) -> None:
        self._locks[os.getpid()].release()

    def __enter__(self) -> None:
        self.acquire()

    def __exit__(self, *_exception: object) -> None:
        self.release()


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

"""Keeps fsspec's caching filesystems from reporting an outage of cep as an absent path.

They pass most calls to their target, but answer these three with code that ignores every exception.
"""

import functools
from collections.abc import Callable
from typing import Any

from fsspec.implementations.cached import CachingFileSystem


def delegate_existence_checks(target_type: type) -> None:
    """Passes `exists`, `isfile` and `isdir` to a target of `target_type`, and to no other."""
    for name in ("exists", "isfile", "isdir"):
        setattr(CachingFileSystem, name, _wrap_method(name, target_type))


def _wrap_method(name: str, target_type: type) -> Callable[..., bool]:
    original = getattr(CachingFileSystem, name)

    @functools.wraps(original)
    def check_path(self: Any, path: str, **options: object) -> bool:  # noqa: ANN401
        target = self.fs
        while isinstance(target, CachingFileSystem):
            target = target.fs
        if isinstance(target, target_type):
            return bool(getattr(target, name)(self._strip_protocol(path), **options))
        return bool(original(self, path, **options))

    return check_path

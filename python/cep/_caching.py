"""Keeps fsspec's caching filesystems from reporting an outage of cep as an absent path.

They pass most calls to their target, but answer these four with code that ignores every exception.
"""

import functools
from collections.abc import Callable
from typing import Any

from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem

from cep._file import filter_cat_results


def delegate_existence_checks(target_type: type) -> None:
    """Passes `exists`, `isfile` and `isdir` to a target of `target_type`, and filters `cat`."""
    for name in ("exists", "isfile", "isdir"):
        setattr(CachingFileSystem, name, _wrap_method(name, target_type))
    for cache_type in (WholeFileCacheFileSystem, CachingFileSystem):
        cache_type.cat = _wrap_cat(cache_type.cat, target_type)


def _find_target(filesystem: Any) -> object:  # noqa: ANN401
    while isinstance(filesystem, CachingFileSystem):
        filesystem = filesystem.fs
    return filesystem


def _wrap_cat(original: Callable[..., object], target_type: type) -> Callable[..., object]:
    @functools.wraps(original)
    def read_files(
        self: object,
        path: object,
        recursive: bool = False,
        on_error: str = "raise",
        *arguments: object,
        **options: object,
    ) -> object:
        is_filtered = isinstance(_find_target(self), target_type)
        policy = "return" if is_filtered and on_error == "omit" else on_error
        results = original(self, path, recursive, policy, *arguments, **options)
        return filter_cat_results(results, on_error) if is_filtered else results

    return read_files


def _wrap_method(name: str, target_type: type) -> Callable[..., bool]:
    original = getattr(CachingFileSystem, name)

    @functools.wraps(original)
    def check_path(self: Any, path: str, **options: object) -> bool:  # noqa: ANN401
        if isinstance(target := _find_target(self), target_type):
            return bool(getattr(target, name)(self._strip_protocol(path), **options))
        return bool(original(self, path, **options))

    return check_path

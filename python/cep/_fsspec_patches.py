"""Keeps the layers of fsspec above a cep filesystem from reporting a failure as an absent path.

Each patched method ignores exceptions of any type, or every `ValueError`, so no choice of base
classes can pass it. A patch changes only calls that reach cep. `test_failures_in_readers.py` fails
if a release of fsspec no longer calls one. The caches also get a lock, and checks of their content,
and the pickle of a layer gets the digests.
"""

import functools
import inspect
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from typing import Any

from fsspec.implementations.cached import (
    CachingFileSystem,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.implementations.reference import LazyReferenceMapper, ReferenceFileSystem
from fsspec.mapping import FSMap

from cep import _native
from cep._arguments import is_latest, split_url
from cep._asyncio import run_operation
from cep._cache_digests import IGNORED_LOOKUP_ERRORS, check_cache_digest, describe_outdated_cache
from cep._fork import ProcessLock
from cep.errors import InvalidRequestError, prevent_zarr_2_fill_values

# fsspec has no annotations for its filesystems and results.
# ruff: noqa: ANN401

# The threads of a cache lose each other's entries in its metadata, and truncate each other's files.
_CACHE_LOCK = ProcessLock()


@functools.cache
def patch_fsspec() -> None:
    """Applies the patches for the whole process, once."""
    for name in ("exists", "isfile", "isdir"):
        setattr(CachingFileSystem, name, _wrap_existence_check(name))
    for layer in (WholeFileCacheFileSystem, CachingFileSystem, ReferenceFileSystem):
        layer.cat = _wrap_cat(layer.cat)
    for name in ("load_cache", "save_cache", "close_and_update"):
        setattr(CachingFileSystem, name, _wrap_with_lock(getattr(CachingFileSystem, name)))
    CachingFileSystem._open = _wrap_block_cache_open(CachingFileSystem._open)
    if original := vars(WholeFileCacheFileSystem).get("_check_file_async"):
        WholeFileCacheFileSystem._check_file_async = _wrap_async_cache_lookup(original)
        SimpleCacheFileSystem._check_file_async = _wrap_simple_cache_lookup()
    for layer in (SimpleCacheFileSystem, CachingFileSystem):
        layer._check_file = _wrap_cache_lookup(layer._check_file)
    for layer in (CachingFileSystem, DirFileSystem, ReferenceFileSystem):
        layer.__reduce__ = _wrap_reduce(layer.__reduce__)
    FSMap.getitems = _wrap_getitems(FSMap.getitems)
    if hasattr(LazyReferenceMapper, "_load_one_key"):
        LazyReferenceMapper._load_one_key = _wrap_lookup(LazyReferenceMapper._load_one_key)


def omit_absent_files(results: Any) -> Any:
    """Turns the results of `on_error="return"` into those of `"omit"`. Raises other failures."""
    items = results if isinstance(results, dict) else {None: results}
    for result in items.values():
        is_absent = isinstance(result, FileNotFoundError | IsADirectoryError | KeyError)
        if isinstance(result, Exception) and not is_absent:
            raise result
    remaining = {key: item for key, item in items.items() if not isinstance(item, Exception)}
    return remaining.get(None, remaining)


def _reads_cep(filesystem: Any) -> bool:
    """Returns whether `filesystem` is that of cep, or a layer above it."""
    if isinstance(filesystem, ReferenceFileSystem):
        return any(map(_reads_cep, filesystem.fss.values()))
    if isinstance(filesystem, CachingFileSystem | DirFileSystem):
        return _reads_cep(filesystem.fs)
    return getattr(filesystem, "protocol", None) == "cep"


def _wrap_existence_check(name: str) -> Callable[..., bool]:
    original = getattr(CachingFileSystem, name)

    @functools.wraps(original)
    def check_path(self: Any, path: str, **options: object) -> bool:
        if _reads_cep(self):
            return bool(getattr(self.fs, name)(self._strip_protocol(path), **options))
        return bool(original(self, path, **options))

    return check_path


def _wrap_with_lock(original: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(original)
    def call_locked(self: Any, *arguments: object, **options: object) -> object:
        # The constructor loads the metadata before it has a filesystem.
        if not _reads_cep(object.__getattribute__(self, "__dict__").get("fs")):
            return original(self, *arguments, **options)
        with _CACHE_LOCK.get_lock():
            return original(self, *arguments, **options)

    return call_locked


def _wrap_block_cache_open(original: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(original)
    def open_file(self: Any, path: str, *arguments: object, **options: object) -> object:
        if not _reads_cep(self):
            return original(self, path, *arguments, **options)
        name = self.fs._strip_protocol(self._strip_protocol(path))
        cached = self._check_file(name)
        if not cached or cached[0]["blocks"] is not True:
            # This also locates the file, so that no thread waits for the leader within the lock.
            key = self.fs.ukey(name)
            if cached and cached[0]["uid"] != key:
                with prevent_zarr_2_fill_values():
                    raise describe_outdated_cache(name)
        with _CACHE_LOCK.get_lock():
            return original(self, path, *arguments, **options)

    return open_file


def _check_cached_version(
    cache: Any, path: str, is_cached: bool
) -> Iterator["_native.Operation[object]"]:
    """Applies `check_cache_digest` to a `cache` above cep."""
    filesystem, url = cache.fs, cache._strip_protocol(path)
    while isinstance(filesystem, CachingFileSystem | DirFileSystem):
        url = filesystem._join(url) if isinstance(filesystem, DirFileSystem) else url
        filesystem = filesystem.fs
    if getattr(filesystem, "protocol", None) != "cep":
        return
    if is_latest(split_url(url)[0]):
        # It raises an error that names the current version.
        filesystem.ukey(url)
    # With that option, fsspec itself replaces a file whose content has changed.
    if not cache.check_files:
        with prevent_zarr_2_fill_values():
            yield from check_cache_digest(filesystem.client, url, cache.storage, is_cached)


def _wrap_cache_lookup(original: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(original)
    def check_file(self: Any, path: str) -> object:
        entry = original(self, path)
        for lookup in _check_cached_version(self, path, bool(entry)):
            with prevent_zarr_2_fill_values(), suppress(*IGNORED_LOOKUP_ERRORS):
                lookup.wait()
        return entry

    return check_file


def _wrap_async_cache_lookup(original: Callable[..., Awaitable[object]]) -> Callable[..., object]:
    @functools.wraps(original)
    async def check_file(self: Any, path: str) -> object:
        entry = await original(self, path)
        for lookup in _check_cached_version(self, path, bool(entry)):
            with prevent_zarr_2_fill_values(), suppress(*IGNORED_LOOKUP_ERRORS):
                await run_operation(lookup)
        return entry

    return check_file


def _wrap_simple_cache_lookup() -> Callable[..., object]:
    """fsspec's coroutine calls `_check_file`, whose patch would block the event loop."""
    original = SimpleCacheFileSystem._check_file_async
    check_local_file = SimpleCacheFileSystem._check_file

    async def check_file(self: Any, path: str) -> object:
        return check_local_file(self, path) if _reads_cep(self) else await original(self, path)

    return _wrap_async_cache_lookup(check_file)


def _wrap_reduce(original: Callable[..., Any]) -> Callable[..., object]:
    """Pickles the filesystem below a layer, with its digests, in place of that one's options."""

    @functools.wraps(original)
    def reduce_layer(self: Any) -> object:
        function, (layer_type, arguments, options), *rest = reduction = original(self)
        if not _reads_cep(self):
            return reduction
        parameters = list(inspect.signature(layer_type.__init__).parameters.values())[1:]
        names = [item.name for item in parameters if item.kind == item.POSITIONAL_OR_KEYWORD]
        options = {**dict(zip(names, arguments, strict=False)), **options}
        if len(arguments) > len(names) or options.get("fs") is not None:
            return reduction
        if isinstance(self, ReferenceFileSystem):
            options = {**options, "fs": self.fss}
        else:
            options = {**options, "fs": self.fs, "target_protocol": None}
        return function, (layer_type, (), options), *rest

    return reduce_layer


def _wrap_cat(original: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(original)
    def read_files(
        self: object,
        path: object,
        recursive: bool = False,
        on_error: str = "raise",
        *arguments: object,
        **options: object,
    ) -> object:
        is_filtered = on_error == "omit" and _reads_cep(self)
        policy = "return" if is_filtered else on_error
        results = original(self, path, recursive, policy, *arguments, **options)
        return omit_absent_files(results) if is_filtered else results

    return read_files


def _wrap_getitems(original: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(original)
    def read_items(self: Any, keys: object, on_error: str = "raise") -> object:
        if on_error == "omit" and _reads_cep(self.fs):
            return omit_absent_files(original(self, keys, "return"))
        return original(self, keys, on_error)

    return read_items


def _wrap_lookup(original: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(original)
    def load_key(*arguments: object, **options: object) -> object:
        try:
            return original(*arguments, **options)
        except KeyError as error:
            if isinstance(error.__cause__, InvalidRequestError):
                raise error.__cause__ from None
            raise

    return load_key

"""The read-only asynchronous fsspec filesystem for URLs `cep://NAME@VERSION/path`."""

# fsspec passes arbitrary options to every method, and has no annotations for the results.
# ruff: noqa: ANN401

import asyncio
import datetime
import errno
import fcntl
import fnmatch
import glob
import hashlib
import inspect
import os
import shutil
import stat
import tempfile
import uuid
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn, cast

from fsspec.asyn import AsyncFileSystem, sync
from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.config import conf as fsspec_settings
from fsspec.spec import AbstractFileSystem

from cep import _native
from cep._arguments import (
    NativeRead,
    PathArgument,
    build_slice_read,
    find_config,
    is_latest,
    join_url,
    split_url,
)
from cep._asyncio import gather_or_cancel, get_loop, run_operation
from cep._file import CepFile, SmallReadCache
from cep._fsspec_patches import omit_absent_files, patch_fsspec
from cep._globs import check_brackets, match_path, normalize_pattern
from cep._xarray_patches import bind_dask_names
from cep.client import Client, bind_digests, get_settings, list_digests
from cep.errors import (
    CepError,
    InvalidRequestError,
    PathIsDirectoryError,
    PathNotFoundError,
    VersionNotFoundError,
    VersionRemovedError,
    prevent_zarr_2_fill_values,
)

# `get` passes files up to this size through memory, and streams larger ones to the disk.
_MAX_BUFFERED_FILE_BYTES = 4 * 1024 * 1024

# xarray opens each NetCDF-4 URL with this cache. Every dask worker whose chunks touch such a block
# would transfer all of it, so the filesystem uses its own cache instead.
_XARRAY_DEFAULT_CACHE = ("blockcache", 4 * 1024 * 1024)

_READ_ONLY_MESSAGE = "cep:// is read-only, so write local files and publish them with cep.Client"
_FIRST_MODIFICATION_TIME = datetime.datetime(2000, 1, 1, tzinfo=datetime.timezone.utc)

_Bounds = int | None | Iterable[int | None]


class _ConfiguredType(type(AsyncFileSystem)):  # type: ignore[misc]
    """Resolves `config` before fsspec uses it as the key of its instance cache and in pickles.

    The key includes the file's content, so a replaced file yields a new instance.
    """

    def __call__(cls, config: PathArgument | None = None, **options: Any) -> Any:
        patch_fsspec()
        bind_dask_names()
        return _ConfiguredType.get_instance(cls, config, **options)

    def get_instance(cls, config: PathArgument | None = None, **options: Any) -> Any:
        config = find_config(config or fsspec_settings.get("cep", {}).get("config"))
        options["_config_hash"] = None
        # The client reports an error or, if it was unpickled, uses `CEP_CONFIG`.
        with suppress(OSError):
            # A pipe can be read only once.
            if os.path.isfile(config):
                options["_config_hash"] = hashlib.sha256(Path(config).read_bytes()).hexdigest()
        return super().__call__(config=config, **options)


class CepFileSystem(AsyncFileSystem, metaclass=_ConfiguredType):
    """The sealed versions of one cluster, each as a top-level directory `NAME@VERSION`.

    Args:
        config: The cluster's configuration file. The default is `$CEP_CONFIG`.
        options: The keyword arguments of `cep.Client`, and those of fsspec.
    """

    protocol = "cep"

    def __init__(
        self,
        config: PathArgument | None = None,
        *,
        _client_state: dict[str, object] | None = None,
        **options: Any,
    ) -> None:
        if not options.get("asynchronous"):
            options["loop"] = options.get("loop") or get_loop()
        super().__init__(**options)
        if _client_state is None:
            names = options.keys() & inspect.signature(Client).parameters
            self.client = Client(config, **{name: options[name] for name in names})
        else:
            self.client = Client.__new__(Client)
            vars(self.client).update(_client_state)

    def __reduce__(self) -> tuple[Any, ...]:
        # As an option, the client's state is part of the key of the instance cache, so all copies
        # in one process share their connections.
        options = {**self.storage_options, "_client_state": get_settings(self.client)}
        options.pop("_digests_hash", None)
        return _restore_filesystem, (type(self), options, list_digests(self.client))

    def __eq__(self, other: object) -> bool:
        """Ignores the key of the instance cache, in which an unpickled copy differs."""
        return (
            isinstance(other, type(self))
            and self.asynchronous == other.asynchronous
            and get_settings(self.client) == get_settings(other.client)
        )

    def __hash__(self) -> int:
        return hash(self.client.config)

    @property
    def loop(self) -> asyncio.AbstractEventLoop | None:
        """The event loop of the blocking methods. A forked process gets its own."""
        if self._pid != os.getpid():  # type: ignore[has-type]
            self._pid, self._loop = os.getpid(), None if self.asynchronous else get_loop()
        return self._loop

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped if isinstance(stripped, list) else join_url(*split_url(stripped))

    # `NAME@latest`. An open file, a listing and a glob resolve it once, and name the version.

    async def _resolve_version(self, version: str) -> str:
        if not is_latest(version):
            return version
        return await run_operation(self.client.binding.resolve_version(version))

    async def _refuse_alias(self, version: str) -> None:
        """Zarr and fsspec's caches read each path by itself, and would mix two versions."""
        _check_not_alias(version, await self._resolve_version(version))

    # Metadata

    async def _info(self, path: str, **options: Any) -> dict[str, Any]:
        with _report_version_as_path(self.client, path):
            return await self._stat_path_async(path, may_use_cache=False)

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        """Returns the name, type and size of `path`."""
        with _report_version_as_path(self.client, path):
            return self._stat_path(path, may_use_cache=False)

    # Reads use the next two methods, for which only a path of a sealed version can be absent.

    async def _stat_path_async(self, path: str, may_use_cache: bool = True) -> dict[str, Any]:
        version, name = split_url(path)
        if not version:
            return _describe_entry("", "", None)
        version = await self._resolve_version(version)
        operation = self.client.binding.stat(version, name, may_use_cache)
        return _describe_entry(version, *await run_operation(operation))

    def _stat_path(self, path: str, may_use_cache: bool = True) -> dict[str, Any]:
        version, name = split_url(self.client.resolve_url(path))
        if not version:
            return _describe_entry("", "", None)
        operation = self.client.binding.stat(version, name, may_use_cache)
        return _describe_entry(version, *operation.wait())

    def ukey(self, path: str) -> str:
        """Returns the key by which fsspec's caches tell whether `path` has changed."""
        with prevent_zarr_2_fill_values():
            _check_not_alias(path, self.client.resolve_url(path))
            return self.client.binding.get_content_key(*split_url(path)).wait()

    def modified(self, path: str) -> datetime.datetime:
        """Returns the time that `cep mount` reports, which depends only on the version's digest."""
        with _report_version_as_path(self.client, path):
            digest = self.client.binding.get_digest(
                *split_url(self.client.resolve_url(path))
            ).wait()
        seconds = int.from_bytes(bytes.fromhex(digest[:8]), "little") >> 4
        return _FIRST_MODIFICATION_TIME + datetime.timedelta(seconds=seconds)

    async def _ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        version, name = split_url(path)
        if version:
            try:
                with _report_version_as_path(self.client, path):
                    version = await self._resolve_version(version)
                    listing = self.client.binding.list_directory(version, name, False)
                    rows = await run_operation(listing)
            except PathNotFoundError as error:
                await self._check_never_published(version, error.__cause__)
                raise
            entries = [_describe_entry(version, *row) for row in rows]
        else:
            versions = await run_operation(self.client.binding.list_versions())
            entries = [_describe_entry(version, "", None) for version, seal, _ in versions if seal]
        return entries if detail else [entry["name"] for entry in entries]

    async def _check_never_published(self, version: str, cause: BaseException | None) -> None:
        """Raises the `cause` of a failed listing if `version` is open or removed.

        `find`, `walk` and `glob` would report an absent directory as one without files.
        """
        if not isinstance(cause, VersionNotFoundError):
            return
        with prevent_zarr_2_fill_values():
            if isinstance(cause, VersionRemovedError):
                raise cause from None
            versions = await run_operation(self.client.binding.list_versions())
            if any(name == version for name, _, _ in versions):
                raise cause from None

    def glob(
        self, path: str, maxdepth: int | None = None, include_hidden: bool = False, **options: Any
    ) -> Any:
        """Matches what Python's `glob.glob(path, recursive=True)` matches in a local directory.

        The patterns of `get` and `cat` do match hidden files, as in every filesystem of fsspec, so
        that a copy of a Zarr store has its metadata.
        """
        pattern = sync(self.loop, self._resolve_pattern, self._strip_protocol(path))
        pattern = normalize_pattern(pattern)
        suffix = "/" if os.fspath(path).endswith("/") else ""
        matches = sync(self.loop, self._glob, pattern + suffix, maxdepth, **options)
        paths = [item for item in matches if include_hidden or match_path(pattern, item)]
        return {item: matches[item] for item in paths} if isinstance(matches, dict) else paths

    async def _glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        pattern = os.fspath(await self._resolve_pattern(path))
        check_brackets(pattern)
        version, name = split_url(pattern)
        if not name or not glob.has_magic(version) or "**" in version:
            return await super()._glob(pattern, maxdepth, **options)
        # fsspec would list every version, also those that the credential may not read.
        matches: dict[str, Any] = {}
        suffix, has_details = "/" if pattern.endswith("/") else "", options.pop("detail", False)
        for candidate in await self._ls("", detail=False):
            if fnmatch.fnmatchcase(candidate, version):
                own_pattern = join_url(candidate, name) + suffix
                with suppress(VersionRemovedError):
                    matches |= await super()._glob(own_pattern, maxdepth, detail=True, **options)
        matches = dict(sorted(matches.items()))
        return matches if has_details else list(matches)

    async def _resolve_pattern(self, pattern: str) -> str:
        version, _ = split_url(pattern)
        with suppress(PathNotFoundError), _report_version_as_path(self.client, pattern):
            return os.fspath(pattern).replace(version, await self._resolve_version(version), 1)
        return pattern

    async def _expand_path(self, path: str | list[str], *arguments: Any, **options: Any) -> Any:
        with prevent_zarr_2_fill_values():
            paths = [path] if isinstance(path, str | os.PathLike) else path
            for version in {split_url(item)[0] for item in paths}:
                await self._refuse_alias(version)
        return await super()._expand_path(path, *arguments, **options)

    async def _find_type(self, path: str) -> str | None:
        with suppress(FileNotFoundError):
            return cast(str, (await self._info(path))["type"])
        return None

    # The inherited versions of the next four methods would report an outage as an absent path.

    async def _isfile(self, path: str) -> bool:
        return await self._find_type(path) == "file"

    async def _isdir(self, path: str) -> bool:
        return await self._find_type(path) == "directory"

    async def _walk(
        self,
        path: str,
        maxdepth: int | None = None,
        on_error: str | Callable[[OSError], None] = "omit",
        **options: Any,
    ) -> AsyncIterator[Any]:
        on_error = _raise_unless_absent if on_error == "omit" else on_error
        async for step in super()._walk(path, maxdepth, on_error=on_error, **options):
            yield step

    def walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], None] = "omit",
        **options: Any,
    ) -> Iterator[Any]:
        """Like `os.walk`, but raises in an outage. Older fsspec does not derive it from `_walk`."""
        handle_error = _raise_unless_absent if on_error == "omit" else on_error
        # The inherited method does not pass `on_error` on, so a subdirectory has the default.
        yield from AbstractFileSystem.walk(self, path, maxdepth, topdown, handle_error, **options)

    # Content

    async def _cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> bytes:
        version, name = split_url(path)
        reads = [build_slice_read(name, start, end)]
        with prevent_zarr_2_fill_values(), _explain_unknown_version():
            await self._refuse_alias(version)
            results = await run_operation(self.client.binding.read_all(version, reads, False))
        content: bytes = results[0]
        return content

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> bytes:
        """Returns `content[start:end]` of `path`, without using the event loop."""
        with prevent_zarr_2_fill_values(), _explain_unknown_version():
            _check_not_alias(path, self.client.resolve_url(path))
            return self.client.read(path, start, end)

    async def _cat(
        self,
        path: str | list[str],
        recursive: bool = False,
        on_error: str = "raise",
        batch_size: int | None = None,
        **options: Any,
    ) -> Any:
        policy = "return" if on_error == "omit" else on_error
        results = await super()._cat(path, recursive, policy, batch_size, **options)
        return omit_absent_files(results) if on_error == "omit" else results

    async def _cat_ranges(
        self,
        paths: list[str],
        starts: _Bounds,
        ends: _Bounds,
        max_gap: int | None = None,
        batch_size: int | None = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[Any]:
        """Reads all ranges of each version as one request. Ignores `max_gap` and `batch_size`."""
        if not isinstance(paths, list):
            raise TypeError(f"paths is a {type(paths).__name__}; expected a list")
        bounds = (_broadcast_bounds(values, len(paths)) for values in (starts, ends))
        batches: dict[str, dict[int, NativeRead]] = defaultdict(dict)
        for index, (path, start, end) in enumerate(zip(paths, *bounds, strict=True)):
            version, name = split_url(path)
            batches[version][index] = build_slice_read(name, start, end)
        results: dict[int, bytes | CepError] = {}

        async def read_batch(version: str, reads: dict[int, NativeRead]) -> None:
            binding, values = self.client.binding, list(reads.values())
            try:
                await self._refuse_alias(version)
                operation = (
                    binding.read_many(version, values)
                    if on_error == "return"
                    else binding.read_all(version, values, False)
                )
                results.update(zip(reads, await run_operation(operation), strict=True))
            except CepError as error:
                if on_error != "return":
                    raise
                results.update(dict.fromkeys(reads, error))

        await gather_or_cancel(read_batch(*batch) for batch in batches.items())
        return [results[index] for index in range(len(paths))]

    async def _get_file(
        self, rpath: str, lpath: Any, callback: Callback = DEFAULT_CALLBACK, **options: Any
    ) -> None:
        with prevent_zarr_2_fill_values():
            await self._refuse_alias(split_url(rpath)[0])
            info = await self._stat_path_async(rpath)
        if info["type"] == "directory":
            os.makedirs(lpath, exist_ok=True)
            return
        callback.set_size(info["size"])
        if hasattr(lpath, "write"):
            for start in range(0, info["size"], _MAX_BUFFERED_FILE_BYTES):
                content = await self._cat_file(rpath, start, start + _MAX_BUFFERED_FILE_BYTES)
                await asyncio.to_thread(lpath.write, content)
        elif os.path.exists(lpath) and not os.path.isfile(lpath):
            with await asyncio.to_thread(open, lpath, "wb") as file:
                await self._get_file(rpath, file)
        elif info["size"] <= _MAX_BUFFERED_FILE_BYTES:
            content = await self._cat_file(rpath)
            await asyncio.to_thread(_replace_file, Path(lpath), content)
        else:
            with prevent_zarr_2_fill_values():
                await self._download_file(rpath, Path(lpath).resolve())
        callback.absolute_update(info["size"])

    async def _download_file(self, url: str, output: Path) -> None:
        """Makes `output` appear atomically, and leaves no state beside it."""
        version, name = split_url(url)
        with tempfile.TemporaryDirectory(
            prefix=".cep-", dir=output.parent, ignore_cleanup_errors=True
        ) as directory:
            temporary = Path(directory, "output")
            if await asyncio.to_thread(_supports_locks, directory):
                operation = self.client.binding.download(
                    version, [name], [], temporary, (False, False)
                )
                await run_operation(operation)
            else:
                with await asyncio.to_thread(open, temporary, "wb") as file:
                    await self._get_file(url, file)
            _rename_keeping_mode(temporary, output)

    def _open(
        self,
        path: str,
        mode: str = "rb",
        cache_type: str = SmallReadCache.name,
        size: int | None = None,
        **options: Any,
    ) -> CepFile:
        if mode != "rb":
            _refuse_write(path)
        if (cache_type, options.get("block_size")) == _XARRAY_DEFAULT_CACHE:
            cache_type, options["block_size"] = SmallReadCache.name, None
        bind_dask_names()
        with prevent_zarr_2_fill_values():
            path = self.client.resolve_url(path)
            info = self._stat_path(path)
            digest = self.client.binding.get_digest(*split_url(path)).wait()
        if info["type"] == "directory":
            raise PathIsDirectoryError(f"{path!r} is a directory")
        options |= {"cache_type": cache_type, "size": info["size"]}
        return CepFile(self, path, digest=digest, **options)

    # Every modification ends in this method.

    async def _reject_modification(self, path: str, *arguments: Any, **options: Any) -> None:
        _refuse_write(path)

    _pipe_file = _put_file = _cp_file = _rm_file = _mkdir = _makedirs = _reject_modification

    def rmdir(self, path: str) -> None:
        """Fails. fsspec has no asynchronous form of this method, and its default does nothing."""
        _refuse_write(path)


def get_shared_filesystem(
    config: PathArgument | None, storage_options: Mapping[str, Any] | None = None
) -> CepFileSystem:
    """Returns the cached instance for a caller with no layer above it, which needs no patch."""
    filesystem: CepFileSystem = _ConfiguredType.get_instance(
        CepFileSystem, **{"config": config, **(storage_options or {})}
    )
    return filesystem


def _restore_filesystem(
    filesystem_type: type[CepFileSystem], options: dict[str, Any], digests: dict[str, bytes]
) -> CepFileSystem:
    """Returns the shared copy, or a separate one if that has bound a version to other content."""
    filesystem = filesystem_type(**options)
    if not bind_digests(filesystem.client, digests):
        digests_hash = hashlib.sha256(repr(sorted(digests.items())).encode()).hexdigest()
        filesystem = filesystem_type(**options, _digests_hash=digests_hash)
        bind_digests(filesystem.client, digests)
    return filesystem


def _describe_entry(version: str, path: str, size: int | None) -> dict[str, Any]:
    entry_type = "directory" if size is None else "file"
    return {"name": join_url(version, path), "type": entry_type, "size": size or 0}


def _check_not_alias(url: str, resolved_url: str) -> None:
    if resolved_url != url:
        raise InvalidRequestError(
            f"{url} can change between two reads; use {resolved_url}, which "
            "`cep.Client().resolve_url` returns"
        )


@contextmanager
def _report_version_as_path(client: Client, path: str) -> Iterator[None]:
    """Makes an unknown or invalid version an absent directory. Reads must not do so.

    fsspec's caches ask whether a file exists before they read it, so a path within a removed
    version is not absent.
    """
    with prevent_zarr_2_fill_values():
        # An unpickled client may lack a configuration, which says nothing about the version.
        _ = client.binding
        version, name = split_url(path)
        try:
            yield
        except InvalidRequestError as error:
            if isinstance(error, VersionRemovedError) and name:
                raise
            if not isinstance(error, VersionNotFoundError) and _native.is_version_name(version):
                raise
            raise PathNotFoundError(str(error)) from error


@contextmanager
def _explain_unknown_version() -> Iterator[None]:
    """Zarr reads the destination of a write first, so a write to a new version fails in a read."""
    try:
        yield
    except VersionNotFoundError as error:
        if not isinstance(error, VersionRemovedError):
            raise VersionNotFoundError(f"{error}; {_READ_ONLY_MESSAGE}") from None
        raise


def _replace_file(path: Path, content: bytes) -> None:
    """Makes `path` appear whole, since fsspec's caches take its existence for completeness."""
    path = path.resolve()
    temporary = path.with_name(f".cep-{uuid.uuid4().hex}")
    try:
        with suppress(FileNotFoundError):
            temporary.touch(stat.S_IMODE(path.stat().st_mode) | stat.S_IWUSR)
        temporary.write_bytes(content)
        _rename_keeping_mode(temporary, path)
    except BaseException:
        with suppress(OSError):
            temporary.unlink()
        raise


def _rename_keeping_mode(source: Path, target: Path) -> None:
    # The target may be absent, and some file systems have no modes.
    with suppress(OSError):
        shutil.copymode(target, source)
    source.replace(target)


def _supports_locks(directory: str) -> bool:
    """Returns whether a file in `directory` can be locked, which a download requires."""
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        for lock_file in (fcntl.flock, fcntl.lockf):
            with suppress(OSError):
                lock_file(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return True
    return False


def _raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error


def _broadcast_bounds(bounds: _Bounds, count: int) -> Iterable[int | None]:
    return bounds if isinstance(bounds, Iterable) else [bounds] * count


def _refuse_write(path: str) -> NoReturn:
    raise OSError(errno.EROFS, _READ_ONLY_MESSAGE, path)

"""The blocking client: publish, seal, list, and read into memory or to a file."""

import hashlib
import os
from collections.abc import Generator, Iterable, Mapping
from datetime import datetime, timezone
from os.path import expanduser
from typing import NamedTuple, TypeVar

from cep import _launcher, _native
from cep._arguments import (
    CONFIG_VARIABLE,
    NativePattern,
    PathArgument,
    Pattern,
    build_pattern_read,
    build_slice_read,
    convert_patterns,
    find_config,
    format_duration,
    format_rate,
    is_latest,
    join_url,
    split_url,
)
from cep._asyncio import log_warnings_during
from cep._fork import CachedProperty, ProcessLock
from cep._iterator import BlockIterator
from cep.errors import InvalidRequestError

_Block = TypeVar("_Block")

# Orders the creation of an unpickled client's binding and the digests that it is to get.
_BINDING_LOCK = ProcessLock()


class Publication(NamedTuple):
    """What `Client.publish` has added. `is_replica` means that the version was sealed already."""

    file_count: int
    byte_count: int
    is_replica: bool
    unserved_byte_count: int
    """Always 0, since a node serves every byte of a replica."""


class _VersionFields(NamedTuple):
    name: str
    file_count: int | None = None
    byte_count: int | None = None
    digest: str | None = None


class Version(_VersionFields):
    """A version. All fields but `name` are None until it is sealed."""

    sealed_at: datetime | None = None
    """The time of the seal, which `Client.list_versions` sets. It is no item of the tuple."""


class Entry(NamedTuple):
    """A file or directory. `url` is `NAME@VERSION/path`, and `size` is None for a directory."""

    url: str
    size: int | None


class _DownloadFields(NamedTuple):
    requested_bytes: int
    received_bytes: int
    resumed_bytes: int


class Download(_DownloadFields):
    """The selected bytes of a download: all, those received now, and those of earlier calls."""

    version: str
    """The version that was read, also for `NAME@latest`. It is no item of the tuple."""

    def __new__(
        cls, requested_bytes: int, received_bytes: int, resumed_bytes: int, version: str = ""
    ) -> "Download":
        download = super().__new__(cls, requested_bytes, received_bytes, resumed_bytes)
        download.version = version
        return download


class Statistics(NamedTuple):
    """The totals of one client's reads, streams and downloads, in this process."""

    direct_pull_count: int
    direct_wire_bytes: int
    busy_pull_count: int
    scheduled_request_count: int
    scheduled_bytes: int
    relayed_bytes: int


class Client:
    """A handle to the cluster of the file `config`, which defaults to `$CEP_CONFIG`.

    A URL is `cep://NAME@VERSION/path`, where the protocol is optional. Methods release the GIL,
    and `KeyboardInterrupt` cancels them. A client can be shared by threads, pickled and forked.
    An unpickled client uses `config` or else `$CEP_CONFIG`, whichever belongs to its cluster.

    The other arguments are options of `cep get`. Each peer option defaults to its variable, such as
    `$CEP_ADVERTISE`, in the process that uses the client.

    Args:
        listen: Where the client relays to other workers. If the port is in use, it takes another.
        advertise: The address, interface or subnet that other workers connect to.
        no_relay: Whether to accept no inbound connection.
        upload_limit: Bytes per second, or a text such as `"50MB"`, for each scheduled request.
        download_limit: The same, and for all direct reads together.
        location: This host's position in the network, such as `"site/rack"`.
        job: The job of this client's reads. Jobs get equal shares of a busy source. The default is
            `$CEP_JOB`, or else the Slurm job array or job.
        stall_timeout: Seconds, or a text such as `"10m"`, after which a request that receives no
            byte raises `RetryError`. Until then it warns on the logger `cep`.
        wait_for_holders: How long a request waits for the holders of unavailable ranges before it
            raises `UnavailableError`.
    """

    def __init__(
        self,
        config: PathArgument | None = None,
        *,
        listen: str | None = None,
        advertise: str | None = None,
        no_relay: bool | None = None,
        upload_limit: float | str | None = None,
        download_limit: float | str | None = None,
        location: str | None = None,
        job: str | None = None,
        stall_timeout: float | str = "10m",
        wait_for_holders: float | str = 0,
    ) -> None:
        self.config = find_config(config)
        self._peer_settings = (
            listen,
            advertise,
            no_relay,
            format_rate(upload_limit),
            format_rate(download_limit),
            location,
            job,
        )
        self._wait_limits = (format_duration(stall_timeout), format_duration(wait_for_holders))
        self.binding = self._create_binding(self.config)
        self._cluster_id = _compute_cluster_id(self.binding)

    def _create_binding(self, config: str) -> _native.Client:
        # The JSON form of a filesystem has turned these tuples into lists.
        _launcher.set_agent_command()
        return _native.Client(config, (*self._peer_settings,), (*self._wait_limits,))

    def __getstate__(self) -> dict[str, object]:
        return {**get_settings(self), "_digests": list_digests(self)}

    @CachedProperty
    def binding(self) -> _native.Client:
        """The binding of an unpickled client, which is created on first use.

        Unpickling must not fail: dask also does it in a scheduler that has no configuration.
        """
        failures = []
        for config in filter(None, dict.fromkeys([self.config, os.environ.get(CONFIG_VARIABLE)])):
            try:
                binding = self._create_binding(find_config(config))
            except InvalidRequestError as error:
                failures.append(str(error))
                continue
            if _compute_cluster_id(binding) == self._cluster_id:
                with _BINDING_LOCK.get_lock():
                    for version, digest in vars(self).get("_digests", {}).items():
                        binding.bind_digest(version, digest)
                    vars(self).setdefault("binding", binding)
                return binding
            failures.append(f"{config} belongs to another cluster")
        raise InvalidRequestError(
            f"this process has no configuration for the cluster of an unpickled client "
            f"({'; '.join(failures)}); set {CONFIG_VARIABLE} in its environment"
        )

    def __repr__(self) -> str:
        return f"cep.Client({self.config!r})"

    def publish(
        self,
        version: str,
        path: PathArgument,
        node_directory: PathArgument,
        *,
        file_name: str | None = None,
        offset: int | None = None,
        file_size: int | None = None,
        patterns: Iterable[Pattern] | None = None,
        part: tuple[int, int] | None = None,
        follow_external_links: bool = False,
        parent: str | None = None,
        removed_paths: Iterable[str] = (),
        skip_unchanged: bool = False,
        remove_missing: bool = False,
        appendable: bool = False,
        append_dim: str | None = None,
    ) -> Publication:
        """Adds the file or directory `path` to `version` in place, like `cep publish`.

        Args:
            version: `NAME@VERSION`, which the first publication creates.
            path: A file, or a directory whose content goes to the version's root.
            node_directory: The data directory of the node on this host that will serve `path`.
            file_name: The name of `path` in the version.
            offset: The offset of the first byte of `path` in the whole file.
            file_size: The size of the whole file. `offset` requires it.
            patterns: The ranges of `path` that are valid.
            part: `(index, count)` of this publisher, from 0. `seal` then requires every index.
            follow_external_links: Whether the symbolic links of a directory may lead to files
                outside it. Every reader can then read those.
            parent: The sealed version from whose files `version` starts.
            removed_paths: The files and directories of `parent` that `version` leaves out.
            skip_unchanged: Whether to inherit the files that the node serves for `parent` from the
                same paths, if they are unchanged.
            remove_missing: Whether to leave out the files of `parent` that the directory `path`
                lacks. With `file_name`, only those below that name.
            appendable: Whether `path` will be appended to after the seal. The node then copies the
                metadata and partial chunks of Zarr, and NetCDF-3 headers.
            append_dim: The only dimension along which Zarr arrays grow, so that fewer partial
                chunks are copied. Arrays without it are copied whole.
        """
        if append_dim is not None and not appendable:
            raise ValueError("append_dim requires appendable=True")
        if isinstance(removed_paths, str):
            raise TypeError(f"removed_paths must be a list of paths, not {removed_paths!r}")
        removed = list(removed_paths)
        if removed and parent is None:
            raise ValueError("removed_paths requires a parent")
        selection = None if patterns is None else convert_patterns(patterns)
        path, node_directory = expanduser(path), expanduser(node_directory)
        operation = self.binding.publish(
            version,
            path,
            node_directory,
            file_name,
            offset,
            file_size,
            selection,
            None if part is None else "/".join(map(str, part)),
            follow_external_links,
            (appendable, append_dim),
            None if parent is None else (parent, removed),
            skip_unchanged,
            remove_missing,
        )
        return Publication(*operation.wait())

    def seal(
        self,
        version: str,
        *,
        expected_file_count: int | None = None,
        expected_byte_count: int | None = None,
        dry_run: bool = False,
    ) -> Version:
        """Checks the parts of `version`, and unless `dry_run` makes it readable and immutable."""
        operation = self.binding.seal(version, expected_file_count, expected_byte_count, dry_run)
        return Version(version, *operation.wait())

    def list_versions(self) -> list[Version]:
        """Returns all open and sealed versions in the order of their names."""
        versions = []
        for name, seal, seconds in self.binding.list_versions().wait():
            version = Version(name) if seal is None else Version(name, *seal)
            if seconds is not None:
                version.sealed_at = datetime.fromtimestamp(seconds, timezone.utc)
            versions.append(version)
        return versions

    def resolve_url(self, url: str) -> str:
        """Returns `url` with `NAME@latest` replaced by the most recently sealed version of `NAME`.

        Each method resolves the alias for itself. For several calls that must read the same
        version, pass them the result of this one. Any other URL is returned as it is.
        """
        version, _ = split_url(url)
        if not is_latest(version):
            return url
        return os.fspath(url).replace(version, self.binding.resolve_version(version).wait(), 1)

    def list_directory(self, url: str, *, recursive: bool = False) -> list[Entry]:
        """Returns the children of a directory, or with `recursive` all files below it."""
        version, path = split_url(self.resolve_url(url))
        entries = self.binding.list_directory(version, path, recursive).wait()
        return [Entry(join_url(version, name), size) for name, size in entries]

    def stat(self, url: str) -> Entry:
        """Returns the entry of a file or directory."""
        version, path = split_url(self.resolve_url(url))
        name, size = self.binding.stat(version, path, False).wait()
        return Entry(join_url(version, name), size)

    def read(self, url: str, start: int | None = None, end: int | None = None) -> bytes:
        """Returns `content[start:end]` of a file."""
        return self.read_ranges(url, [(start, end)])[0]

    def read_ranges(self, url: str, ranges: Iterable[tuple[int | None, int | None]]) -> list[bytes]:
        """Returns `content[start:end]` for each of `ranges`, in their order, with one request."""
        version, path = split_url(url)
        reads = [build_slice_read(path, start, end) for start, end in ranges]
        return self.binding.read_all(version, reads, False).wait()

    def read_patterns(self, url: str, patterns: Iterable[Pattern]) -> bytes:
        """Returns the union of `patterns` in ascending order of offset, with one request.

        A pattern is `(offset, length, stride, count, ...)`, and must end within the file.
        """
        version, path = split_url(url)
        read = build_pattern_read(path, patterns)
        content: bytes = self.binding.read_all(version, [read], False).wait()[0]
        return content

    def download(
        self,
        url: str,
        output: PathArgument,
        patterns: Iterable[Pattern] | None = None,
        *,
        overwrite: bool = False,
        update: bool = False,
    ) -> Download:
        """Writes a file, a directory or the union of `patterns` to `output`, like `cep get`.

        `output` appears atomically. After a failure, the same call resumes from `output.cep/`.
        With `update`, it replaces an unmodified output of any version of the dataset, and transfers
        only what differs.
        """
        query = _build_query(url, patterns)
        operation = self.binding.download(*query, expanduser(output), (overwrite, update))
        return Download(*operation.wait())

    def stream(
        self,
        url: str,
        patterns: Iterable[Pattern] | None = None,
        *,
        window: int | str | None = None,
        skip_bytes: int = 0,
    ) -> BlockIterator[bytes]:
        """Yields the packed bytes of `download` in order, like `cep get --output -`.

        The request starts at once, and runs ahead of the caller within its window. If some bytes
        are unavailable, the iterator yields every byte before them and then raises.

        Args:
            url: A file, or a directory whose files follow in the order of their names.
            patterns: The ranges of each file. The default is whole files.
            window: The limit of the memory, in bytes or as a text. The default is `"256MiB"`.
            skip_bytes: The number of bytes to leave out, for example up to a checkpoint.
        """
        window = None if window is None else str(window)
        stream = self.binding.stream(*_build_query(url, patterns), window, str(skip_bytes))
        blocks = iter_stream(stream)
        log_warnings_during(blocks)
        return BlockIterator(blocks)

    def get_statistics(self) -> Statistics:
        """Returns the traffic that reads, streams and downloads have caused so far."""
        return Statistics(*self.binding.get_statistics())


def _build_query(
    url: str, patterns: Iterable[Pattern] | None
) -> tuple[str, list[str], list[NativePattern]]:
    version, path = split_url(url)
    selection = [] if patterns is None else convert_patterns(patterns)
    if patterns is not None and not selection:
        raise InvalidRequestError("patterns is empty; pass None to select whole files")
    return version, [path] if path else [], selection


def get_settings(client: Client) -> dict[str, object]:
    """Returns the part of the pickled state of `client` that never changes."""
    state = vars(client).copy()
    return {name: value for name, value in state.items() if name not in ("binding", "_digests")}


def list_digests(client: Client) -> dict[str, bytes]:
    """Returns the digest to which `client` has bound each version. Needs no configuration."""
    with _BINDING_LOCK.get_lock():
        if "binding" in vars(client):
            return client.binding.list_digests()
        return dict(vars(client).get("_digests", {}))


def bind_digests(client: Client, digests: Mapping[str, bytes]) -> bool:
    """Returns False if `client` has bound a version to another digest. Needs no configuration."""
    with _BINDING_LOCK.get_lock():
        if "binding" in vars(client):
            return all(client.binding.bind_digest(*item) for item in digests.items())
        bound = vars(client).setdefault("_digests", {})
        return all(bound.setdefault(name, digest) == digest for name, digest in digests.items())


def get_cached_size(client: Client, url: str) -> int | None:
    """Returns the size in `Client.stat`, from the location that a read of `url` would use."""
    return client.binding.stat(*split_url(url), True).wait()[1]


def check_digest(version: str, digest: str, expected: str) -> None:
    """Refuses a `version` whose content is not the one with which something was opened."""
    if digest != expected:
        raise InvalidRequestError(
            f"version {version} has the digest {digest}, but was opened with the digest "
            f"{expected}; open it again from its URL"
        )


def try_read(client: Client, url: str, start: int, end: int) -> bytes | None:
    """Like `Client.read`, but returns None as soon as the holders have failed."""
    version, path = split_url(url)
    return client.binding.try_read(version, build_slice_read(path, start, end)).wait()


def read_with_block(client: Client, url: str, required: range, block: range) -> list[bytes]:
    """Returns the bytes of `required`, followed by those of `block` if they arrive no later."""
    version, path = split_url(url)
    reads = (build_slice_read(path, offsets.start, offsets.stop) for offsets in (required, block))
    return client.binding.read_with_optional(version, *reads).wait()


def iter_stream(stream: _native.Stream[_Block]) -> Generator[_Block, None, None]:
    """Yields the blocks of `stream`, and ends its request on exit."""
    try:
        while (block := stream.read_block().wait()) is not None:
            yield block
            del block
    finally:
        # A traceback would keep this frame, and so the request and its window.
        del stream


def _compute_cluster_id(binding: _native.Client) -> str:
    return hashlib.sha256(binding.get_authority()).hexdigest()

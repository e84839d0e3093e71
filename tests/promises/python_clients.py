"""Reads with the Python package: `cep.Client`, fsspec, and xarray with dask."""

import contextlib
import functools
import logging
import threading
import time
from collections.abc import Callable, Iterator

import fsspec
from records import Range, Read
from session import ReadError, Session, consume_blocks

import cep
from content import hash_array, hash_mapping, hash_tree


class ReportHandler(logging.Handler):
    """Adds the warnings of the logger `cep` to `read`, the only open one of the process."""

    def __init__(self, read: Read) -> None:
        super().__init__(logging.WARNING)
        self.read = read

    def emit(self, record: logging.LogRecord) -> None:
        self.read.activity_times_s.append(time.monotonic())


@functools.cache
def get_client() -> cep.Client:
    return cep.Client()


@contextlib.contextmanager
def watch_progress(read: Read, client: cep.Client) -> Iterator[None]:
    """Adds the times at which the byte counts of `client` grow to `read`."""
    has_ended = threading.Event()

    def count_bytes() -> int:
        statistics = client.get_statistics()
        return statistics.direct_wire_bytes + statistics.scheduled_bytes

    def poll_statistics(byte_count: int) -> None:
        while not has_ended.wait(0.5):
            if byte_count < (byte_count := count_bytes()):
                read.activity_times_s.append(time.monotonic())

    thread = threading.Thread(target=poll_statistics, args=[count_bytes()])
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


@contextlib.contextmanager
def record_call(session: Session, read: Read) -> Iterator[None]:
    logging.getLogger("cep").handlers = [ReportHandler(read)]
    is_client = read.interface.startswith("Client")
    client = get_client() if is_client else fsspec.filesystem("cep").client
    with session.record_read(read), watch_progress(read, client):
        try:
            yield
        except (cep.UnavailableError, cep.RetryError) as error:
            is_confirmed = isinstance(error, cep.UnavailableError)
            ranges = [Range(x.file, x.offset, x.offset + x.length) for x in error.ranges]
            read.reports.append((time.monotonic(), is_confirmed, ranges))
            raise ReadError("unavailable" if is_confirmed else "retry", error) from error
        except cep.VersionRemovedError as error:
            raise ReadError("removed", error) from error
        except (cep.VersionNotFoundError, FileNotFoundError) as error:
            raise ReadError("absent", repr(error)) from error


def read_with_client(session: Session) -> None:
    client = get_client()
    method = session.rng.choice(
        ["read_ranges", "read_patterns", "stream", "download", "list_directory"]
    )
    if method == "list_directory":
        read = session.choose_whole_version(f"Client.{method}", "listing", allows_latest=True)
        with record_call(session, read):
            entries = client.list_directory(read.version, recursive=True)
            read.sha256 = hash_mapping({x.url.split("/", 1)[1]: x.size or 0 for x in entries})
    elif method == "download":
        read = session.choose_whole_version(f"Client.{method}", "tree")
        output = session.directory / read.version.split("@")[0]
        with record_call(session, read):
            client.download(read.version, output, update=True)
            read.sha256 = hash_tree(output)
    else:
        # A read of more than 32 MiB is a scheduled request.
        read = session.choose_bytes(f"Client.{method}", 60_000_000, allows_latest=True)
        url = f"{read.version}/{read.ranges[0].file}"
        patterns = [(start, end - start) for _, start, end in read.ranges]
        with record_call(session, read):
            if method == "read_ranges":
                consume_blocks(read, client.read_ranges(url, [x[1:] for x in read.ranges]))
            elif method == "read_patterns":
                consume_blocks(read, [client.read_patterns(url, patterns)])
            else:
                with client.stream(url, patterns, window="4MiB") as blocks:
                    consume_blocks(read, blocks)


def read_with_fsspec(session: Session) -> None:
    filesystem = fsspec.filesystem("cep")
    method = session.rng.choice(["open", "open", "cat_ranges", "exists", "find"])
    if method == "find":
        read = session.choose_whole_version("fsspec find", "listing", allows_latest=True)
        with record_call(session, read):
            entries = filesystem.find(read.version, detail=True)
            if not entries:
                raise ReadError("absent", "the listing is empty")
            read.sha256 = hash_mapping({x.split("/", 1)[1]: entries[x]["size"] for x in entries})
        return
    read = session.choose_bytes(f"fsspec {method}", 4_000_000, allows_latest=method == "open")
    path = f"{read.version}/{read.ranges[0].file}"
    _, starts, ends = map(list, zip(*read.ranges, strict=True))
    with record_call(session, read):
        if method == "exists" and not filesystem.exists(path):
            raise ReadError("absent", "exists has returned False")
        if method != "open":
            paths = [path] * len(starts)
            consume_blocks(read, filesystem.cat_ranges(paths, starts, ends, on_error="raise"))
            return
        with filesystem.open(path) as file:
            consume_blocks(read, ((file.seek(x), file.read(y - x))[1] for _, x, y in read.ranges))


def read_with_xarray(session: Session) -> None:
    import xarray as xr

    method = session.rng.choice(["read_dataset", "engine", "engine", "open_zarr"])
    read = session.choose_whole_version("", "array", allows_latest=method != "open_zarr")
    if method == "open_zarr" and not read.array_path.endswith(".zarr"):
        method = "engine"
    read.interface = f"xarray {method}"
    url, rows = f"cep://{read.version}/{read.array_path}", {"y": slice(*read.rows)}
    with record_call(session, read):
        if method == "read_dataset":
            dataset = cep.read_dataset(url, "thetao", isel=rows)
        elif method == "engine":
            dataset = xr.open_dataset(url, engine="cep", chunks={}).isel(rows)
        else:
            dataset = xr.open_zarr(url, consolidated=False).isel(rows)
        with dataset:
            read.activity_times_s.append(time.monotonic())
            read.sha256 = hash_array(dataset.compute(num_workers=4).thetao.to_numpy())
    time.sleep(0.5)


GROUPS: dict[str, list[Callable[[Session], None]]] = {
    "python": [read_with_client],
    "fsspec": [read_with_fsspec],
    "xarray": [read_with_xarray],
}

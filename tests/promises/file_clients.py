"""Reads through `cep mount` and `cep gateway`, with programs that know nothing of cep."""

import contextlib
import errno
import functools
import http.client
import json
import os
import re
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import boto3
import botocore.config
import botocore.exceptions
import netCDF4
import numpy as np
from read_checks import WAITING_MOUNT
from records import Outcome, Read
from session import ReadError, Session, consume_blocks

from content import hash_array, hash_mapping

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
HTTP_OUTCOMES: dict[int, Outcome] = {404: "absent", 503: "failed"}
ERRNO_OUTCOMES: dict[int | None, Outcome] = {errno.ENOENT: "absent", errno.EIO: "failed"}
BLOCK_BYTES = 1 << 18
REPORT_PATTERN = re.compile(rb"(\d{4}-\S+Z) .* has waited ")
# The creation of a client of boto3 is not thread-safe.
S3_LOCK = threading.Lock()


@functools.cache
def load_gateway_fields(host_directory: Path) -> dict[str, str]:
    fields: dict[str, str] = json.loads((host_directory / "gateway.json").read_text())
    return fields


@functools.cache
def get_s3_client(host_directory: Path) -> Any:  # noqa: ANN401 (boto3 has no types.)
    fields = load_gateway_fields(host_directory)
    config = botocore.config.Config(retries={"total_max_attempts": 1}, read_timeout=300, proxies={})
    keys = {f"aws_{name}": fields[name] for name in ("access_key_id", "secret_access_key")}
    with S3_LOCK:
        return boto3.client(
            "s3", "us-east-1", endpoint_url=fields["s3_endpoint"], config=config, **keys
        )


@contextlib.contextmanager
def record_call(session: Session, read: Read) -> Iterator[None]:
    with session.record_read(read):
        try:
            yield
        except urllib.error.HTTPError as error:
            raise ReadError(
                HTTP_OUTCOMES.get(error.code, "error"), f"{error} {error.read()!r}"
            ) from error
        except botocore.exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            raise ReadError(HTTP_OUTCOMES.get(status, "error"), error) from error
        except (
            botocore.exceptions.IncompleteReadError,
            botocore.exceptions.ResponseStreamingError,
            http.client.IncompleteRead,
            ConnectionResetError,
        ) as error:
            raise ReadError("failed", repr(error)) from error
        except OSError as error:
            raise ReadError(ERRNO_OUTCOMES.get(error.errno, "error"), repr(error)) from error


def iterate_file(session: Session, read: Read, mountpoint: Path) -> Iterator[bytes]:
    """Advances by the length that it has asked for, as a program does that ignores short reads."""
    block_bytes = session.rng.choice([4096, 100_000, 1 << 20, 3_000_000])
    path = mountpoint / read.version / read.ranges[0].file
    with open(path, "rb", buffering=0) as file:
        for _, start, end in read.ranges:
            for offset in range(start, end, block_bytes):
                length = min(block_bytes, end - offset)
                yield os.pread(file.fileno(), length, offset).ljust(length, b"\0")


def list_sizes(directory: Path, prefix: str = "") -> Iterator[tuple[str, int]]:
    for entry in os.scandir(directory):
        if entry.is_dir():
            yield from list_sizes(Path(entry), f"{prefix}{entry.name}/")
        else:
            yield prefix + entry.name, entry.stat().st_size


def read_mountpoint(
    session: Session,
    interface: str,
    mountpoint: Path,
    record: Callable[[Session, Read], contextlib.AbstractContextManager[None]],
) -> None:
    if session.rng.random() < 0.15:
        read = session.choose_whole_version(interface, "listing")
        with record(session, read):
            read.sha256 = hash_mapping(dict(list_sizes(mountpoint / read.version)))
    else:
        read = session.choose_bytes(interface, 20_000_000)
        with record(session, read):
            consume_blocks(read, iterate_file(session, read, mountpoint))


def read_mount(session: Session) -> None:
    read_mountpoint(session, "mount", session.host_directory / "mount", record_call)


@contextlib.contextmanager
def record_call_with_reports(session: Session, read: Read) -> Iterator[None]:
    """The reports of the waiting mount count as activity. It has no other reader."""
    with open(session.host_directory / "waiting-mount.log", "rb") as log:
        log.seek(0, os.SEEK_END)
        with record_call(session, read):
            try:
                yield
            finally:
                for line in log:
                    if report := REPORT_PATTERN.match(line):
                        age_s = time.time() - datetime.fromisoformat(report[1].decode()).timestamp()
                        read.activity_times_s.append(time.monotonic() - age_s)


def read_waiting_mount(session: Session) -> None:
    mountpoint = session.host_directory / "waiting-mount"
    read_mountpoint(session, WAITING_MOUNT, mountpoint, record_call_with_reports)


def read_mount_with_netcdf(session: Session) -> None:
    read = session.choose_whole_version("mount netCDF4", "array")
    if read.array_path.endswith(".zarr"):
        return
    directory = session.host_directory / "mount" / read.version
    with record_call(session, read):
        arrays = []
        for name in sorted(name for name in os.listdir(directory) if name.endswith(".nc")):
            try:
                with netCDF4.Dataset(directory / name) as dataset:
                    arrays.append(np.asarray(dataset["thetao"][:, slice(*read.rows)]))
            except (OSError, RuntimeError) as error:
                # The library replaces `EIO` with errors of its own.
                raise ReadError(
                    "absent" if isinstance(error, FileNotFoundError) else "failed", error
                ) from error
            read.activity_times_s.append(time.monotonic())
        read.sha256 = hash_array(np.concatenate(arrays))
    time.sleep(0.5)


def iterate_url(session: Session, read: Read) -> Iterator[bytes]:
    for name, start, end in read.ranges:
        url = f"{load_gateway_fields(session.host_directory)['url']}/{read.version}/{name}"
        request = urllib.request.Request(url, headers={"Range": f"bytes={start}-{end - 1}"})
        with OPENER.open(request) as response:
            yield from iter(functools.partial(response.read, BLOCK_BYTES), b"")
            if response.length:
                raise http.client.IncompleteRead(b"", response.length)


def read_http(session: Session) -> None:
    read = session.choose_bytes("gateway HTTP", 20_000_000)
    with record_call(session, read):
        consume_blocks(read, iterate_url(session, read))


def iterate_object(session: Session, read: Read) -> Iterator[bytes]:
    for name, start, end in read.ranges:
        key, byte_range = f"{read.version}/{name}", f"bytes={start}-{end - 1}"
        response = get_s3_client(session.host_directory).get_object(
            Bucket="cep", Key=key, Range=byte_range
        )
        with contextlib.closing(response["Body"]) as body:
            yield from body.iter_chunks(BLOCK_BYTES)


def read_s3(session: Session) -> None:
    if session.rng.random() < 0.25:
        read = session.choose_whole_version("gateway S3", "listing")
        with record_call(session, read):
            paginator = get_s3_client(session.host_directory).get_paginator("list_objects_v2")
            pages = paginator.paginate(
                Bucket="cep", Prefix=f"{read.version}/", PaginationConfig={"PageSize": 9}
            )
            sizes = {
                x["Key"].split("/", 1)[1]: x["Size"]
                for page in pages
                for x in page.get("Contents", [])
            }
            if not sizes:
                raise ReadError("absent", "the listing is empty")
            read.sha256 = hash_mapping(sizes)
    else:
        read = session.choose_bytes("gateway S3", 20_000_000)
        with record_call(session, read):
            consume_blocks(read, iterate_object(session, read))


GROUPS: dict[str, list[Callable[[Session], None]]] = {
    "files": [
        read_mount,
        read_mount,
        read_mount_with_netcdf,
        read_http,
        read_http,
        read_s3,
        read_s3,
        read_waiting_mount,
    ]
}

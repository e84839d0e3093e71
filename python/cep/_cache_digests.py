"""Binds the files in a cache of fsspec to the digests of their versions.

A cache finds a file by its path alone. So each of its directories gets a subdirectory for each
version, with an empty file that is named after the digest.
"""

import hashlib
import os
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

from cep import _native
from cep._arguments import split_url
from cep.client import Client
from cep.errors import InvalidRequestError, PathNotFoundError

# How long a cached file waits for a leader. A cache must also work without a cluster.
_LOOKUP_TIMEOUT = timedelta(seconds=2)
# The cache reports these in its own way.
IGNORED_LOOKUP_ERRORS = (InvalidRequestError, PathNotFoundError)


def check_cache_digest(
    client: Client, url: str, directories: Sequence[str], is_cached: bool
) -> Iterator["_native.Operation[object]"]:
    """Raises if `directories` have other content of the version of `url`.

    Unless `url` `is_cached`, it is about to be stored in the last one, which records the digest.
    The caller runs each yielded lookup, by blocking or on its event loop, and ignores the
    `IGNORED_LOOKUP_ERRORS`.
    """
    version, path = split_url(url)
    if not _native.is_version_name(version):
        return
    name = f".cep-{hashlib.sha256(version.encode()).hexdigest()[:32]}"
    recorded = [_list_recorded_digests(os.path.join(item, name)) for item in directories]
    if is_cached and not any(recorded):
        return
    binding = client.binding
    if binding.get_bound_digest(version) is None:
        if is_cached:
            yield binding.find_path(version, path, _LOOKUP_TIMEOUT)
        else:
            yield binding.stat(version, path, True)
    digest = binding.get_bound_digest(version)
    if digest is None and not is_cached:
        return
    # Without a leader, this keeps the client from adding files of other content later.
    if not all(binding.bind_digest(version, item) for items in recorded for item in items):
        raise describe_outdated_cache(version)
    if digest is not None and not is_cached and not recorded[-1]:
        Path(directories[-1], name).mkdir(parents=True, exist_ok=True)
        Path(directories[-1], name, digest.hex()).touch()


def describe_outdated_cache(url: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"the cache has files or blocks of other content of {url}; call its clear_cache"
    )


def _list_recorded_digests(directory: str) -> list[bytes]:
    with suppress(FileNotFoundError):
        names = os.listdir(directory)
        return [bytes.fromhex(name) for name in names if re.fullmatch("[0-9a-f]{64}", name)]
    return []

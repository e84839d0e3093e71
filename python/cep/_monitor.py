"""Warns of the losses that a selection has yet to reach.

The client monitors whole files. Which of their bytes the selection needs is found only after a
loss, because that can take a read of each file's metadata.
"""

import asyncio
import json
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from itertools import accumulate
from typing import NamedTuple, TypeAlias

from cep import _native
from cep._arguments import convert_patterns, join_url, split_url
from cep._asyncio import BackgroundTask, run_operation
from cep._formats import EncodedArray, Selection
from cep._indexes import find_chunk_starts
from cep._ranges import LazyRanges
from cep._storage import ClusterStorage, Read, Storage, list_later_versions
from cep.client import Client

# A loss is logged unless it is shown within this time that the selection does not need it.
_CHECK_TIMEOUT_S = 2
# The reads of more chunks cannot be planned within that time.
_MAX_CHUNK_COUNT = 100_000

_PatternsByUrl: TypeAlias = dict[str, list[list[int]]]


class TileSelection(NamedTuple):
    """The `indexes` of a variable in one file."""

    array: EncodedArray
    indexes: Selection

    def count_chunks(self) -> int:
        """Returns 1 if single elements can be read."""
        starts = map(find_chunk_starts, self.indexes, self.array.chunk_shape)
        return math.prod(map(len, starts)) if math.prod(self.array.chunk_shape) > 1 else 1


class _DeadlineStorage(ClusterStorage):
    """Raises instead of waiting for unavailable bytes, or beyond `deadline`."""

    def __init__(self, client: Client, deadline: float) -> None:
        super().__init__(client)
        self._deadline = deadline

    def read_range(self, url: str, start: int, end: int) -> bytes:
        raise TimeoutError(f"the holders of {url} have not served it in time")

    def read_with_block(self, url: str, required: range, block: range) -> list[bytes]:
        return [self.read_range(url, required.start, required.stop)]

    def try_read_range(self, url: str, start: int, end: int) -> bytes | None:
        is_late = time.monotonic() > self._deadline
        return None if is_late else super().try_read_range(url, start, end)

    async def read_many(self, reads: Sequence[Read]) -> list[bytes | None]:
        return await asyncio.wait_for(super().read_many(reads), self._deadline - time.monotonic())


@contextmanager
def monitor_availability(client: Client, selections: Sequence[TileSelection]) -> Iterator[None]:
    """Logs a warning whenever `selections` may lack more bytes, or their loss is confirmed."""
    versions = defaultdict(list)
    for selection in selections:
        versions[split_url(selection.array.url)[0]].append(selection)
    tasks = [BackgroundTask(partial(_log_losses, client, *item)) for item in versions.items()]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()


def monitor_later_requests(
    storage: Storage, reads: Sequence[Read], list_selections: Callable[[], list[TileSelection]]
) -> AbstractContextManager[None]:
    """Monitors the versions whose request `storage.iter_results` starts only after another one."""
    if not isinstance(storage, ClusterStorage) or not (versions := list_later_versions(reads)):
        return nullcontext()
    selections = [item for item in list_selections() if split_url(item.array.url)[0] in versions]
    return monitor_availability(storage.client, selections)


async def _log_losses(client: Client, version: str, selections: list[TileSelection]) -> None:
    paths = sorted({split_url(selection.array.url)[1] for selection in selections})
    reports = client.binding.monitor_availability(version, paths)
    try:
        while report := await run_operation(reports.read_block()):
            warning, patterns, is_confirmed = report
            storage = _DeadlineStorage(client, time.monotonic() + _CHECK_TIMEOUT_S)
            check = asyncio.to_thread(_is_needed, storage, version, patterns, selections)
            try:
                is_needed = await asyncio.wait_for(check, _CHECK_TIMEOUT_S)
            except Exception:
                is_needed = True
            if is_needed:
                extra = {"ranges": LazyRanges(patterns), "confirmed": is_confirmed}
                logging.getLogger("cep").warning("%s", warning, extra=extra)
    finally:
        # A traceback would keep this frame, and so the request.
        del reports


def _is_needed(
    storage: ClusterStorage, version: str, report: str, selections: list[TileSelection]
) -> bool:
    """Returns whether `selections` may need a byte of `report`, an object of strided patterns."""
    content = json.loads(report)
    lost: _PatternsByUrl = defaultdict(list)
    for entry in content["groups"]:
        for path in entry["files"]:
            lost[join_url(version, path)] += entry["patterns"]
    array_urls, affected_urls = {selection.array.url for selection in selections}, set()
    for url in lost:
        prefixes = set(accumulate(url.split("/"), join_url))
        # The report may spell a path differently from its URL.
        if not (matches := array_urls & prefixes):
            return True
        affected_urls |= matches
    for selection in selections:
        if selection.array.url not in affected_urls:
            continue
        if selection.count_chunks() > _MAX_CHUNK_COUNT:
            return True
        with selection.array.open_copy(storage) as array:
            [plan] = array.plan_reads([selection.indexes])
        # A plan without reads may leave them to h5py.
        if not plan.reads or any(_overlaps_loss(read, lost) for read in plan.reads):
            return True
    return not content["complete"]


def _overlaps_loss(read: Read, lost: _PatternsByUrl) -> bool:
    return read.url in lost and (
        read.patterns is None
        or _native.has_overlap(convert_patterns(read.patterns), convert_patterns(lost[read.url]))
    )

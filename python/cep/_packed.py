"""Reads patterns of the original files from a packed output, through `OUTPUT.index.json`."""

import json
import mmap
import os
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NoReturn

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from cep.errors import InvalidRequestError

_INDEX_FIELDS = ("offset", "length", "stride", "count", "output_offset")
# Above this length, copying each run by itself is as fast as gathering all with numpy.
_MAX_GATHERED_RUN_BYTES = 16 * 1024


class PackedOutput:
    """The complete output of a request with ranges. Threads may share it."""

    def __init__(self, path: str) -> None:
        self._path = path
        with open(path, "rb") as file:
            index = read_index(path)
            # The index changes only after the output has been removed.
            if not os.path.samestat(os.fstat(file.fileno()), os.stat(path)):
                raise InvalidRequestError(f"{path} has been replaced since it was opened")
            expected_bytes = sum(entry["length"] * entry["count"] for entry in index["ranges"])
            if (byte_count := file.seek(0, 2)) != expected_bytes:
                raise InvalidRequestError(
                    f"{path} has {byte_count} bytes, but its index describes {expected_bytes}"
                )
            self._content = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        self.digest: str = index["digest"]
        rows = defaultdict(list)
        for entry in index["ranges"]:
            rows[entry["file"]].append([entry[field] for field in _INDEX_FIELDS])
        self._entries = {
            name: np.array(entries, np.int64).T.copy() for name, entries in rows.items()
        }

    def read_patterns(self, name: str, patterns: Sequence[Sequence[int]]) -> bytes:
        """Returns the disjoint `patterns` of the file `name` in ascending order of offset."""
        expanded = list(map(_expand_pattern, patterns))
        offsets = np.concatenate([offsets for offsets, _ in expanded])
        lengths = np.repeat([length for _, length in expanded], [len(o) for o, _ in expanded])
        if len(patterns) > 1:
            order = np.argsort(offsets, kind="stable")
            offsets, lengths = offsets[order], lengths[order]
        starts = self._map_offsets(name, offsets)
        ends = self._map_offsets(name, offsets + lengths - 1) + 1
        if (has_gap := ends - starts != lengths).any():
            self._report_missing_byte(name, offsets[has_gap][0])
        try:
            return self._copy_runs(starts, ends)
        finally:
            # The pages stay in the page cache, but no longer count as this process's memory.
            first_page = int(starts[0]) // mmap.PAGESIZE * mmap.PAGESIZE
            self._content.madvise(mmap.MADV_DONTNEED, first_page, int(ends[-1]) - first_page)

    def _map_offsets(self, name: str, offsets: NDArray[np.int64]) -> NDArray[np.int64]:
        """Returns the offset in the output of each of `offsets` in the file `name`."""
        if name not in self._entries:
            self._report_missing_byte(name, offsets[0])
        entries = self._entries[name]
        numbers = np.searchsorted(entries[0], offsets, side="right") - 1
        start, length, stride, count, output_offset = entries[:, numbers]
        run, remainder = np.divmod(offsets - start, stride)
        if (is_missing := (numbers < 0) | (run >= count) | (remainder >= length)).any():
            self._report_missing_byte(name, offsets[is_missing][0])
        return np.asarray(output_offset + run * length + remainder)

    def _copy_runs(self, starts: NDArray[np.int64], ends: NDArray[np.int64]) -> bytes:
        is_break = starts[1:] != ends[:-1]
        starts, ends = starts[np.append(True, is_break)], ends[np.append(is_break, True)]
        length = int(ends[0] - starts[0])
        if length <= _MAX_GATHERED_RUN_BYTES and np.all(ends - starts == length):
            windows = sliding_window_view(np.frombuffer(self._content, np.uint8), length)
            return bytes(windows[starts].data)
        view = memoryview(self._content)
        return b"".join(view[a:b] for a, b in zip(starts.tolist(), ends.tolist(), strict=True))

    def _report_missing_byte(self, name: str, offset: int) -> NoReturn:
        raise InvalidRequestError(
            f"{self._path} lacks bytes of {name} at offset {offset}; download it again"
        )


def read_index(path: str) -> dict[str, Any]:
    """Returns the content of the index of the complete output `path`."""
    with open(f"{path}.index.json", "rb") as file:
        try:
            index: dict[str, Any] = json.load(file)
            if index["cep_index"] == 1 and index["complete"]:
                return index
        except (LookupError, TypeError, ValueError):
            pass
    raise InvalidRequestError(f"{path}.index.json is not the index of a complete output")


def _expand_pattern(pattern: Sequence[int]) -> tuple[NDArray[np.int64], int]:
    """Returns the ascending offsets of the runs of `pattern`, and their length."""
    offsets, length = np.array([pattern[0]], np.int64), pattern[1]
    for stride, count in sorted(zip(pattern[2::2], pattern[3::2], strict=True)):
        if stride == length and len(offsets) == 1:
            length *= count
        else:
            offsets = np.add.outer(np.arange(count) * stride, offsets).ravel()
    return offsets, length

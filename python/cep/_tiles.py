"""Loads selections of decoded variables, whose values lie in one or several files.

A selection is divided into blocks, which xarray decodes one at a time. They arrive through
one ordered request, so the memory beyond the result is a small fraction of it.
"""

import bisect
import itertools
import math
import os
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._files import FileSet
from cep._formats import EncodedArray, ReadPlan, Selection
from cep._indexes import (
    Indexes,
    build_outer_indexer,
    compress_indexes,
    convert_to_indexer,
    find_chunk_starts,
    shift_indexes,
    split_key,
)
from cep._monitor import TileSelection, monitor_later_requests
from cep._storage import IndexedResults, Read, Storage, execute_reads, start_reads
from cep._tile_table import TileTable
from cep._times import mask_missing_times
from cep.errors import CepError, InvalidRequestError

# A read of up to this size arrives at once, as one block for each file of each variable.
_MAX_UNDIVIDED_BYTES = 32 << 20
# A larger one has about this many blocks.
_BLOCK_COUNT = 192
# Its window has this share of its size, within these limits. With a smaller one, concurrent readers
# cannot relay to each other. See journal/dataset-reads.md.
_WINDOW_SHARE, _MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES = 1 / 12, 16 << 20, 256 << 20


class Tile(NamedTuple):
    """The part of a variable that one file has.

    `extent` is its range on each axis of the whole variable, and `origin` the index there of the
    file's first element. The file may lack the leading axes of the whole variable.
    """

    url: str
    decoded: xr.Variable
    encoded: EncodedArray | None
    """The source of `decoded`, or None if that is in memory."""
    origin: tuple[int, ...]
    extent: tuple[range, ...]


@dataclass(eq=False, repr=False)
class TiledArray:
    """The decoded values of the variable `name` of `files`. They load on demand."""

    files: FileSet
    name: Hashable
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    tiles: TileTable
    chunk_shape: tuple[int, ...]
    """The unit of transfer of the first file. It is 1 on each axis if that is an element."""
    conflict_remedy: str = ""
    """The end of the message for an element on which two tiles disagree."""
    gap_cause: str = ""
    """Unless empty, it ends the message for an element that no tile has."""

    def load_values(self, key: Sequence[Indexes | int]) -> NDArray[Any]:
        """Returns the outer product of `key`, whose indexes may be in any order."""
        return load_arrays(self.files.storage, [(self, key)])[0]

    def open_tile(self, row: int) -> Tile:
        """Returns one row of `tiles`. It opens and decodes that file's variable if necessary."""
        file = self.files.get_file(int(self.tiles.file_indexes[row]))
        decoded = file.get_axis_variable(self.name)
        origin, starts, stops = self.tiles.bounds[row].tolist()
        # A saved dataset may have been edited.
        axes = zip(*map(reversed, (origin, starts, stops, decoded.shape)), strict=False)
        if decoded.ndim > len(origin) or any(not o <= a <= b <= o + n for o, a, b, n in axes):
            raise InvalidRequestError(
                f"variable {self.name!r} of {file.url} has the shape {decoded.shape}, which does "
                "not fit the dataset; open it again from its URL"
            )
        extent = tuple(map(range, starts, stops))
        return Tile(file.url, decoded, file.get_source(self.name), tuple(origin), extent)


ArrayRequest: TypeAlias = tuple[TiledArray, Sequence[Indexes | int]]
"""An array, and the indexes on each of its axes in any order. An integer drops its axis."""


class _Axis:
    """The requested indexes of one axis, which may be in any order and repeat."""

    def __init__(self, requested: Indexes) -> None:
        requested = compress_indexes(requested)
        self.length = len(requested)
        self.ascending: Indexes
        # For each requested index, its position in `ascending`.
        self._positions: Indexes
        if isinstance(requested, range):
            direction = 1 if requested.step > 0 else -1
            self.ascending = requested[::direction]
            self._positions = range(self.length)[::direction]
        else:
            unique, positions = np.unique(requested, return_inverse=True)
            self.ascending, self._positions = compress_indexes(unique), compress_indexes(positions)

    def find_span(self, extent: range) -> range:
        """Returns the positions in `ascending` of the indexes in `extent`."""
        return range(*(bisect.bisect_left(self.ascending, i) for i in (extent.start, extent.stop)))

    def map_span(self, span: range) -> tuple[Indexes, Indexes]:
        """Returns where the result uses `span`, and which of its elements it uses there."""
        if isinstance(self._positions, range):
            return self._positions[span.start : span.stop], range(len(span))
        targets = np.flatnonzero((span.start <= self._positions) & (self._positions < span.stop))
        return compress_indexes(targets), compress_indexes(self._positions[targets] - span.start)


class _Result:
    """The values of one selection, while its blocks arrive."""

    def __init__(
        self, array: TiledArray, key: Sequence[Indexes | int], checks_coverage: bool = True
    ) -> None:
        axes, self._final_shape = split_key(key)
        self.array, self.axes = array, list(map(_Axis, axes))
        self.shape = tuple(axis.length for axis in self.axes)
        self.values: NDArray[Any] | None = None
        self.rows = array.tiles.find_rows([axis.ascending for axis in self.axes])
        bounds = array.tiles.bounds[self.rows].tolist()
        self.spans = [tuple(map(_Axis.find_span, self.axes, map(range, *b[1:]))) for b in bounds]
        self._has_overlap = checks_coverage and 0 not in self.shape and self._check_coverage()
        self._is_written: NDArray[np.bool_] | None = None

    def get_values(self) -> NDArray[Any]:
        """Returns the values after the last block."""
        values = np.empty(self.shape, self.array.dtype) if self.values is None else self.values
        return values.reshape(self._final_shape)

    def _check_coverage(self) -> bool:
        """Fails if no tile has some selected element. Returns whether several tiles have one."""
        if len(self.spans) == 1 and all(
            len(span) == len(axis.ascending)
            for span, axis in zip(self.spans[0], self.axes, strict=True)
        ):
            return False
        edges = [
            sorted({0, len(axis.ascending)}.union(*((s[i].start, s[i].stop) for s in self.spans)))
            for i, axis in enumerate(self.axes)
        ]
        counts = np.zeros([len(axis_edges) - 1 for axis_edges in edges], int)
        for spans in self.spans:
            cells = (
                slice(bisect.bisect_left(e, span.start), bisect.bisect_left(e, span.stop))
                for e, span in zip(edges, spans, strict=True)
            )
            counts[tuple(cells)] += 1
        if counts.min() == 0:
            cell = np.unravel_index(counts.argmin(), counts.shape)
            index = [int(a.ascending[e[i]]) for a, e, i in zip(self.axes, edges, cell, strict=True)]
            message = f"no file has variable {self.array.name!r} at index {index}"
            raise InvalidRequestError("; ".join(filter(None, [message, self.array.gap_cause])))
        return bool(counts.max() > 1)

    def write_block(self, url: str, spans: Sequence[range], values: NDArray[Any]) -> None:
        """Stores the `values` that the file `url` has for `spans`."""
        if self.values is None:
            # xarray predicts the type of decoded times from the first and the last one only.
            dtype = values.dtype if len(self.array.tiles.file_indexes) == 1 else self.array.dtype
            self.values = np.empty(self.shape, dtype)
            self._is_written = np.zeros(self.shape, bool) if self._has_overlap else None
        dtype = find_common_dtype(str(self.array.name), [self.values.dtype, values.dtype])
        self.values = self.values.astype(dtype, copy=False)
        mappings = list(map(_Axis.map_span, self.axes, spans))
        values = values.reshape(list(map(len, spans)))
        for axis, (_, sources) in enumerate(mappings):
            if not isinstance(sources, range):
                values = values.take(sources, axis)
            else:
                values = values[(*[slice(None)] * axis, convert_to_indexer(sources), ...)]
        target = build_outer_indexer([targets for targets, _ in mappings])
        if self._is_written is not None:
            old, new = (part[self._is_written[target]] for part in (self.values[target], values))
            if not xr.DataArray(old).equals(xr.DataArray(new)):
                raise InvalidRequestError(
                    f"variable {self.array.name!r} of {url} differs from that of another file at "
                    f"the same coordinates; {self.array.conflict_remedy}"
                )
            self._is_written[target] = True
        self.values[target] = values


class Block(NamedTuple):
    """A part of a result. `selection` has its indexes in the encoded array of `tile`."""

    result: _Result
    spans: tuple[range, ...]
    tile: Tile
    selection: Selection
    plan: ReadPlan | None
    byte_count: int
    """The size of its chunks without compression, or of its decoded values if that is larger."""

    def decode_values(self, contents: list[bytes | None]) -> None:
        """Writes the block to its result. It empties `contents`, the results of `plan.reads`."""
        decoded, encoded = self.tile.decoded, self.tile.encoded
        # An array of characters has one more axis than its decoded strings.
        key = tuple(map(convert_to_indexer, self.selection[: decoded.ndim]))
        if encoded is None or self.plan is None:
            values = np.asarray(decoded[key].data)
        else:
            values = self.plan.extract_values(contents)
            contents.clear()
            if decoded.dtype.kind in "mMO":
                # xarray scales times in place.
                values = np.require(values, requirements="W")
            with encoded.provide_values(self.selection, values):
                values = mask_missing_times(decoded, values, np.asarray(decoded[key].data))
        self.result.write_block(self.tile.url, self.spans, values)


def load_arrays(storage: Storage, requests: Sequence[ArrayRequest]) -> list[NDArray[Any]]:
    """Returns the outer product of the indexes in each array."""
    check_result_size(_count_result_bytes(requests))
    results, blocks = _plan_results(requests)
    reads = [read for block in blocks for read in _get_reads(block)]
    total_bytes = sum(block.byte_count for block in blocks)
    if total_bytes <= _MAX_UNDIVIDED_BYTES:
        _decode_blocks(blocks, _drain_results(_execute_distinct_reads(storage, reads)))
    else:
        window_bytes = np.clip(total_bytes * _WINDOW_SHARE, _MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES)
        with (
            monitor_later_requests(storage, reads, lambda: list_tile_selections(requests)),
            closing(storage.iter_results(reads, int(window_bytes))) as contents,
        ):
            _decode_blocks(blocks, contents)
    return [result.get_values() for result in results]


def _execute_distinct_reads(storage: Storage, reads: Sequence[Read]) -> list[bytes | None]:
    """Reads a chunk once, even if several selections have a part of it."""
    keys = [
        (read.url, read.start, read.end, *map(tuple, read.patterns or ()))
        if len(read.patterns or ()) < 2
        else index
        for index, read in enumerate(reads)
    ]
    distinct = dict(zip(keys, reads, strict=True))
    results = dict(zip(distinct, execute_reads(storage, list(distinct.values())), strict=True))
    return [results[key] for key in keys]


class Prefetch(ExitStack):
    """Starts the reads of `load_arrays` as one request. `close` cancels them."""

    def __init__(self, storage: Storage, requests: Sequence[ArrayRequest]) -> None:
        super().__init__()
        check_result_size(_count_result_bytes(requests))
        self._results, self._blocks = _plan_results(requests)
        reads = [read for block in self._blocks for read in _get_reads(block)]
        self._task = self.enter_context(start_reads(storage, reads))

    def has_failed(self) -> bool:
        """Returns whether a read has already failed."""
        return self._task.has_failed()

    def wait_for_arrays(self) -> list[NDArray[Any]]:
        """Returns the result of `load_arrays`."""
        _decode_blocks(self._blocks, _drain_results(self._task.wait_for_result()))
        return [result.get_values() for result in self._results]


def _drain_results(contents: list[bytes | None]) -> IndexedResults:
    """Removes each of `contents` as it is yielded, so that it is freed once it is decoded."""
    for index, content in enumerate(contents):
        contents[index] = None
        yield index, content


def _decode_blocks(blocks: Sequence[Block], contents: IndexedResults) -> None:
    """Decodes each of `blocks` as soon as `contents` has yielded the results of its reads."""
    owners: list[tuple[Block, dict[int, bytes | None]]] = []
    for block in blocks:
        owners += [(block, {})] * len(_get_reads(block))
        if not _get_reads(block):
            block.decode_values([])
    result_count = 0
    for index, content in contents:
        block, received = owners[index]
        received[index] = content
        del content
        if len(received) == len(_get_reads(block)):
            result_count += len(received)
            block.decode_values([received.pop(key) for key in sorted(received)])
    if result_count != len(owners):
        raise CepError(f"the request has ended after {result_count} of {len(owners)} reads")


def find_selected_files(request: ArrayRequest) -> NDArray[np.intp]:
    """Returns the indexes of the files that have values of `request`, without opening any."""
    array, key = request
    axes = [_Axis(indexes).ascending for indexes in split_key(key)[0]]
    return array.tiles.file_indexes[array.tiles.find_rows(axes)]


def list_tile_selections(requests: Iterable[ArrayRequest]) -> list[TileSelection]:
    """Returns what `requests` have to read from each of their files."""
    results = [_Result(*request, checks_coverage=False) for request in requests]
    return [
        TileSelection(tile.encoded, _select_in_tile(result.axes, tile, spans))
        for result, tile, spans in _open_tiles(results)
        if tile.encoded is not None
    ]


def _open_tiles(results: Sequence[_Result]) -> list[tuple[_Result, Tile, tuple[range, ...]]]:
    """Returns each selected tile with its spans. The files of all `results` open together."""
    file_indexes = defaultdict[FileSet, list[int]](list)
    for result in results:
        file_indexes[result.array.files] += result.array.tiles.file_indexes[result.rows].tolist()
    for files, indexes in file_indexes.items():
        files.open_files(indexes)
    return [
        (result, result.array.open_tile(row), spans)
        for result in results
        for row, spans in zip(result.rows.tolist(), result.spans, strict=True)
    ]


def plan_blocks(requests: Sequence[ArrayRequest]) -> list[Block]:
    """Returns the blocks that `load_arrays` would read."""
    return _plan_results(requests)[1]


def find_common_dtype(name: str, dtypes: Sequence[np.dtype[Any]]) -> np.dtype[Any]:
    """Returns the type that can represent the values of all `dtypes` of the variable `name`."""
    kinds = {dtype.kind for dtype in dtypes}
    if len(kinds) > 1 and not (kinds <= set("biufc") or kinds <= set("OUT")):
        raise InvalidRequestError(
            f"variable {name!r} decodes to the incompatible types {sorted(set(map(str, dtypes)))}; "
            "for times, pass use_cftime=True"
        )
    return dtypes[0] if len(set(dtypes)) == 1 else np.result_type(*set(dtypes))


def _count_result_bytes(requests: Sequence[ArrayRequest]) -> int:
    return sum(math.prod(split_key(key)[1]) * array.dtype.itemsize for array, key in requests)


def check_result_size(byte_count: int) -> None:
    """Refuses a result that cannot fit in memory."""
    if byte_count > (limit := os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")):
        raise InvalidRequestError(
            f"a result of {byte_count} bytes exceeds this machine's memory of {limit} bytes; "
            "use download_dataset, and load its output in parts"
        )


def _get_reads(block: Block) -> list[Read]:
    return [] if block.plan is None else block.plan.reads


def _plan_results(
    requests: Sequence[ArrayRequest],
) -> tuple[list[_Result], list[Block]]:
    results = [_Result(*request) for request in requests]
    parts = _open_tiles(results)
    total_bytes = sum(_count_bytes(tile, _select_in_tile(r.axes, tile, s)) for r, tile, s in parts)
    is_divided = total_bytes > _MAX_UNDIVIDED_BYTES
    block_bytes = total_bytes // _BLOCK_COUNT if is_divided else total_bytes
    pieces = []
    selections_by_array = defaultdict[EncodedArray, list[Selection]](list)
    for result, tile, tile_spans in parts:
        tile_selection = _select_in_tile(result.axes, tile, tile_spans)
        for spans in _split_spans(tile, tile_selection, tile_spans, block_bytes):
            selection = _select_in_tile(result.axes, tile, spans) if is_divided else tile_selection
            pieces.append((result, spans, tile, selection))
            if tile.encoded is not None:
                selections_by_array[tile.encoded].append(selection)
    plans = {array: iter(array.plan_reads(items)) for array, items in selections_by_array.items()}
    blocks = []
    for result, spans, tile, selection in pieces:
        plan = None if tile.encoded is None else next(plans[tile.encoded])
        blocks.append(Block(result, spans, tile, selection, plan, _count_bytes(tile, selection)))
    return results, blocks


def _select_in_tile(result_axes: list[_Axis], tile: Tile, spans: Sequence[range]) -> Selection:
    axes = [
        shift_indexes(axis.ascending[span.start : span.stop], -origin)
        for axis, span, origin in zip(result_axes, spans, tile.origin, strict=True)
    ]
    character_shape = () if tile.encoded is None else tile.encoded.shape[tile.decoded.ndim :]
    return [*axes[len(axes) - tile.decoded.ndim :], *map(range, character_shape)]


def _get_chunk_shape(tile: Tile) -> Sequence[int]:
    return (1,) * tile.decoded.ndim if tile.encoded is None else tile.encoded.chunk_shape


def _count_bytes(tile: Tile, selection: Selection) -> int:
    dtypes = [array.dtype for array in (tile.decoded, tile.encoded) if array is not None]
    return max(dtype.itemsize for dtype in dtypes) * math.prod(
        len(find_chunk_starts(indexes, length)) * length
        for indexes, length in zip(selection, _get_chunk_shape(tile), strict=True)
    )


def _split_spans(
    tile: Tile, selection: Selection, spans: Sequence[range], block_bytes: int
) -> Iterator[tuple[range, ...]]:
    """Divides `spans` along their leading axes, between chunks, into parts of `block_bytes`."""
    new_axis_count = len(spans) - tile.decoded.ndim
    parts = [[span] for span in spans]
    byte_count = _count_bytes(tile, selection)
    for axis, chunk_length in enumerate(_get_chunk_shape(tile)[: tile.decoded.ndim]):
        if byte_count <= block_bytes:
            break
        span, starts = (
            spans[new_axis_count + axis],
            find_chunk_starts(selection[axis], chunk_length),
        )
        chunk_count = max(block_bytes * len(starts) // byte_count, 1)
        bounds = itertools.pairwise([*starts[::chunk_count], len(span)])
        parts[new_axis_count + axis] = [span[start:end] for start, end in bounds]
        byte_count = byte_count // len(starts) * chunk_count
    return itertools.product(*parts)

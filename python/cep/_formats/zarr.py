"""Zarr: the selected chunks are read in one batch, and zarr decodes them from memory.

The inner chunks of a sharded array are located through the indexes of their shards, and decoded
as the chunks of an array without shards. zarr's own reads would also transfer the gaps.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Hashable, Iterable, Mapping, Sequence
from typing import Any, NoReturn, TypeAlias

import numpy as np
import xarray as xr
import zarr
from numpy.typing import NDArray
from zarr.abc.store import (
    ByteRequest,
    OffsetByteRequest,
    RangeByteRequest,
    Store,
    SuffixByteRequest,
)
from zarr.codecs import BytesCodec, Crc32cCodec, ShardingCodec, TransposeCodec
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.storage import MemoryStore, StorePath

from cep._fork import CachedProperty
from cep._formats import UNNAMED_VARIABLE, EncodedArray, EncodedDataset, ReadPlan, Selection
from cep._indexes import compress_indexes, convert_to_indexer, split_by_chunk
from cep._storage import Read, Storage, execute_reads
from cep.errors import CepError, InvalidRequestError

# A shard's index has an offset and a length for each inner chunk, and by default a checksum.
_INDEX_ENTRY_BYTES = 16
_CHECKSUM_BYTES = 4
_ABSENT_OFFSET = 2**64 - 1

_GridIndex: TypeAlias = tuple[int, ...]


class _StorageStore(Store):
    """The read-only store of the directory `url`, through which zarr reads the metadata."""

    supports_writes = supports_deletes = supports_partial_writes = False
    supports_listing = True

    def __init__(self, storage: Storage, url: str) -> None:
        super().__init__(read_only=True)
        self._storage, self._url = storage, url

    def __eq__(self, other: object) -> bool:
        return self is other

    def __repr__(self) -> str:
        return f"cep://{self._url}"

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        read = Read(f"{self._url}/{key}")
        match byte_range:
            case RangeByteRequest(start, end):
                read = read._replace(start=start, end=end)
            case OffsetByteRequest(offset):
                read = read._replace(start=offset)
            case SuffixByteRequest(length):
                read = read._replace(start=-length)
        [content] = await self._storage.read_many([read])
        return None if content is None else prototype.buffer.from_bytes(content)

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        return await self.get(key, default_buffer_prototype(), RangeByteRequest(0, 0)) is not None

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        url = f"{self._url}/{prefix}".rstrip("/")
        for name in await asyncio.to_thread(self._storage.list_directory, url):
            yield name

    def _refuse_operation(self, *arguments: object) -> NoReturn:
        raise NotImplementedError(f"{self!r} supports only reads and the listing of one directory")

    set = set_partial_values = delete = list = list_prefix = _refuse_operation  # type: ignore[assignment]


class _ZarrArray(EncodedArray):
    def __init__(
        self, storage: Storage, url: str, array: "zarr.Array[Any]", variable: xr.Variable
    ) -> None:
        super().__init__(storage, variable.shape, variable.dtype)
        self.url, self._metadata = f"{url}/{array.path}", array.metadata
        self._sharding = _find_sharding(array)
        self._file_shape = array.shards or array.chunks
        self.chunk_shape = array.chunks if self._sharding else self._file_shape

    @CachedProperty
    def _chunk_metadata(self) -> Any:  # noqa: ANN401
        """The metadata of an array whose chunks are the units of transfer."""
        if self._sharding is None:
            return self._metadata
        grid = {"name": "regular", "configuration": {"chunk_shape": self.chunk_shape}}
        codecs = [codec.to_dict() for codec in self._sharding.codecs]
        return {**self._metadata.to_dict(), "chunk_grid": grid, "codecs": codecs}

    def _plan_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        grid_indexes = [
            [chunk.grid_index for chunk in split_by_chunk(selection, self.chunk_shape)]
            for selection in selections
        ]
        reads = self._locate_chunks({index for group in grid_indexes for index in group})
        return [
            self._plan_chunk_reads(selection, {i: reads[i] for i in group if i in reads})
            for selection, group in zip(selections, grid_indexes, strict=True)
        ]

    def _plan_chunk_reads(self, selection: Selection, reads: dict[_GridIndex, Read]) -> ReadPlan:
        def extract_values(results: Sequence[bytes | None]) -> NDArray[Any]:
            array = _build_array(self._chunk_metadata, dict(zip(reads, results, strict=True)))
            key = tuple(convert_to_indexer(compress_indexes(indexes)) for indexes in selection)
            return np.asarray(array.oindex[key] if key else array[()], self.dtype)

        return ReadPlan(list(reads.values()), extract_values)

    def _get_file_url(self, grid_index: _GridIndex) -> str:
        return f"{self.url}/{self._metadata.encode_chunk_key(grid_index)}"

    def _locate_chunks(self, grid_indexes: set[_GridIndex]) -> dict[_GridIndex, Read]:
        """Returns the read of each chunk, except for those that are known to be absent."""
        if self._sharding is None:
            return {index: Read(self._get_file_url(index)) for index in grid_indexes}
        grid_shape = [a // b for a, b in zip(self._file_shape, self.chunk_shape, strict=True)]
        chunk_indexes = list(grid_indexes)
        shard_indexes, positions = np.divmod(chunk_indexes, grid_shape)
        shards, shard_numbers = np.unique(shard_indexes, axis=0, return_inverse=True)
        urls = [self._get_file_url(tuple(shard)) for shard in shards.tolist()]
        indexes = self._read_shard_indexes(self._sharding, urls, grid_shape)
        entries = indexes[(shard_numbers.ravel(), *positions.T)].tolist()
        return {
            index: Read(urls[number], [entry])
            for index, number, entry in zip(chunk_indexes, shard_numbers.flat, entries, strict=True)
            if entry[0] != _ABSENT_OFFSET
        }

    def _read_shard_indexes(
        self, sharding: ShardingCodec, urls: list[str], grid_shape: list[int]
    ) -> NDArray[np.uint64]:
        """Returns the offset and length of each inner chunk of each shard in `urls`."""
        checksum_count = sum(isinstance(codec, Crc32cCodec) for codec in sharding.index_codecs)
        length = math.prod(grid_shape) * _INDEX_ENTRY_BYTES + checksum_count * _CHECKSUM_BYTES
        is_at_start = sharding.to_dict()["configuration"]["index_location"] == "start"  # type: ignore[call-overload, index]
        bounds = (0, length) if is_at_start else (-length, None)
        contents = execute_reads(self.storage, [Read(url, None, *bounds) for url in urls])
        # The indexes are decoded as the chunks of one array, along its first axis.
        metadata = {
            "zarr_format": 3,
            "node_type": "array",
            "shape": (len(urls) * grid_shape[0], *grid_shape[1:], 2),
            "data_type": "uint64",
            "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": (*grid_shape, 2)}},
            "chunk_key_encoding": {"name": "default"},
            "fill_value": _ABSENT_OFFSET,
            "codecs": [codec.to_dict() for codec in sharding.index_codecs],
        }
        chunks = {(i, *[0] * len(grid_shape)): content for i, content in enumerate(contents)}
        return np.reshape(_build_array(metadata, chunks)[...], (len(urls), *grid_shape, 2))


def open_zarr(storage: Storage, url: str, group_path: str) -> EncodedDataset:
    """Opens a group in format 2 or 3."""
    store = _StorageStore(storage, url)
    try:
        group = zarr.open_group(store, mode="r")
    except CepError:
        raise
    except (FileNotFoundError, ValueError) as error:
        raise InvalidRequestError(
            f"{url} is a directory, but not a Zarr group ({error}); "
            f"for several NetCDF files, pass a pattern such as {url}/*.nc"
        ) from None
    if group_path and not isinstance(group := group.get(group_path), zarr.Group):  # type: ignore[assignment]
        raise InvalidRequestError(f"{url} has no group {group_path!r}")
    backend = xr.backends.ZarrStore(
        group, mode="r", use_zarr_fill_value_as_mask=group.metadata.zarr_format == 2
    )
    variables, attributes = backend.load()  # type: ignore[no-untyped-call]
    arrays: dict[Hashable, EncodedArray] = {
        name: _ZarrArray(storage, url, backend.members[name or UNNAMED_VARIABLE], variable)  # type: ignore[arg-type]
        for name, variable in variables.items()
    }
    return EncodedDataset(variables, arrays, attributes)


def _find_sharding(array: "zarr.Array[Any]") -> ShardingCodec | None:
    """Returns the codec of a sharded array whose inner chunks can be read one by one."""
    match getattr(array.metadata, "codecs", None):
        case [ShardingCodec() as codec] if array.ndim and all(
            isinstance(index_codec, BytesCodec | Crc32cCodec | TransposeCodec)
            for index_codec in codec.index_codecs
        ):
            return codec
    return None


def _build_array(
    metadata: Any,  # noqa: ANN401
    chunks: Mapping[_GridIndex, bytes | None],
) -> "zarr.Array[Any]":
    """Returns the array in memory that has `metadata` and the encoded `chunks`."""
    buffers: dict[str, Buffer] = {}
    array = zarr.Array(zarr.AsyncArray(metadata, StorePath(MemoryStore(buffers, read_only=True))))
    create_buffer = default_buffer_prototype().buffer.from_bytes
    for index, content in chunks.items():
        if content is not None:
            buffers[array.metadata.encode_chunk_key(index)] = create_buffer(content)
    return array

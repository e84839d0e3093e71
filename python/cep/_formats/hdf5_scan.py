"""Tells whether two HDF5 files have the same metadata, in a small fraction of the time of h5py.

A scan follows the HDF5 file format specification, version 3, as far as NetCDF-4 uses it. It keeps
the messages of each object without interpreting them, and replaces only their addresses. The
libraries then open one file of each structure. Anything unknown raises `ValueError`, and leaves
the file to them.
"""

import functools
import math
import struct
from collections.abc import Callable, Hashable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from cep._formats import is_plain_attribute
from cep._prefetch import MissingBlocksError, PrefetchedFile

SIGNATURE = b"\x89HDF\r\n\x1a\n"
SCAN_ERRORS = (LookupError, ValueError, struct.error)

_UNDEFINED_ADDRESS = 2**64 - 1
# These end the scan of a damaged file whose addresses form a cycle.
_MAX_OBJECT_COUNT = _MAX_NODE_COUNT = 10_000

_NIL, _DATASPACE, _LINK_INFO, _DATATYPE, _OLD_FILL_VALUE, _FILL_VALUE, _LINK = range(7)
_LAYOUT, _GROUP_INFO, _FILTERS, _ATTRIBUTE = 8, 10, 11, 12
_CONTINUATION, _MODIFICATION_TIME, _ATTRIBUTE_INFO = 16, 18, 21
_INTEGER, _FLOAT, _STRING, _COMPOUND, _REFERENCE, _ENUM, _VARIABLE_LENGTH = 0, 1, 3, 6, 7, 8, 9
_COMPACT, _CONTIGUOUS, _CHUNKED = range(3)
_SHARED_FLAG = 2

_Read: TypeAlias = Callable[[int, int], bytes]
_unpack_address = struct.Struct("<Q").unpack_from
_unpack_range = struct.Struct("<QQ").unpack_from


class Attribute(NamedTuple):
    """`data` has one item for each element if their length is variable, or they have addresses."""

    name: str
    datatype: bytes
    shape: tuple[int, ...]
    data: bytes | tuple[bytes, ...]

    def decode_value(self) -> object:
        """Returns what h5netcdf does for one nonempty text, or a vector of numbers."""
        type_class, flags = self.datatype[0] & 15, self.datatype[1]
        if isinstance(self.data, tuple):
            [text] = self.data
        elif type_class == _STRING and math.prod(self.shape) == 1 and flags & 15 < 2:
            text = self.data.rstrip(b"\0")
        elif len(self.shape) < 2 and self.data:
            dtype = _NUMBER_TYPES[self.datatype]
            values = np.frombuffer(self.data, dtype).copy()
            return values[0] if values.size == 1 else values
        else:
            raise ValueError(f"attribute {self.name!r} is neither a text nor a vector")
        if not text or b"\0" in text:
            raise ValueError(f"attribute {self.name!r} is empty, or has a null character")
        return text.decode(errors="replace")


_NUMBER_TYPES: dict[bytes, np.dtype[Any]] = {
    struct.pack("<BB2xIHH", 16, 8 * (kind == "i"), size, 0, 8 * size): np.dtype(f"<{kind}{size}")
    for kind in "iu"
    for size in (1, 2, 4, 8)
} | {
    struct.pack("<BBBxIHHBBBBI", 17, 32, 31, 4, 0, 32, 23, 8, 0, 23, 127): np.dtype("<f4"),
    struct.pack("<BBBxIHHBBBBI", 17, 32, 63, 8, 0, 64, 52, 11, 0, 52, 1023): np.dtype("<f8"),
}


class Object(NamedTuple):
    """A group or a dataset."""

    description: tuple[Hashable, ...]
    """All of its metadata, except the other fields and the values of `plain_attributes`."""
    plain_attributes: dict[str, Attribute]
    references: dict[str, list[int]]
    """The addresses in each attribute of a dimension scale."""
    links: list[tuple[bytes, str, int]]
    """The message without the address, the name and the address of each member."""
    layout: bytes


class Scan(NamedTuple):
    """Files of one `structure` differ only in their data and the values of plain attributes."""

    structure: Hashable
    objects: dict[str, Object]
    """By their absolute path. That of the root is empty."""


class Scanner:
    """The scan of one file. It continues where `MissingBlocksError` has interrupted it."""

    def __init__(self, file: PrefetchedFile) -> None:
        self._read, self._size = file.read, file.size
        self._objects: dict[int, Object] = {}
        self._collections: dict[int, dict[int, bytes]] = {}

    def scan_file(self) -> Scan:
        flags, root_address = self._parse_superblock()
        paths, queue = {root_address: ""}, [root_address]
        for address in queue:
            if address not in self._objects:
                # The other objects go on, so that one request has the blocks of all.
                with suppress(MissingBlocksError):
                    self._objects[address] = self._parse_object(address)
            for _, name, member in self._objects[address].links if address in self._objects else ():
                if member in paths or len(paths) > _MAX_OBJECT_COUNT:
                    raise ValueError("an object has two names, or there are too many")
                paths[member] = f"{paths[address]}/{name}"
                queue.append(member)
        if len(self._objects) < len(paths):
            raise MissingBlocksError
        structure: list[Hashable] = [flags]
        for address, path in paths.items():
            item = self._objects[address]
            structure += path, item.description
            for name, addresses in item.references.items():
                structure += name, *map(paths.__getitem__, addresses)
        return Scan(tuple(structure), {path: self._objects[key] for key, path in paths.items()})

    def _parse_superblock(self) -> tuple[bytes, int]:
        """Returns its fields up to the consistency flags, and the address of the root group."""
        content = self._read(0, 72)
        if (version := content[8]) == 0:
            sizes, flags = content[13:15], content[:24]
            base, _, end, extension, _, root = struct.unpack_from("<6Q", content, 24)
        else:
            sizes, flags = content[9:11], content[:12]
            base, extension, end, root = struct.unpack_from("<4Q", content, 12)
        is_known = version in (0, 2, 3) and sizes == b"\x08\x08" and extension == _UNDEFINED_ADDRESS
        if not (flags.startswith(SIGNATURE) and is_known and base == 0 and end <= self._size):
            raise ValueError("the superblock is unusual, or the file is truncated")
        return flags, root

    def _list_messages(self, address: int) -> list[tuple[int, bytes]]:
        """Returns the type and the content of each message of an object header."""
        prefix = self._read(address, 16)
        if is_old := prefix[0] == 1:
            unpack, header_bytes = struct.Struct("<HHB").unpack_from, 8
            chunks = [self._read(address + 16, int.from_bytes(prefix[8:12], "little"))]
        elif prefix[:5] == b"OHDR\x02":
            flags = prefix[5]
            unpack, header_bytes = struct.Struct("<BHB").unpack_from, 6 if flags & 4 else 4
            address += 6 + (16 if flags & 32 else 0) + (4 if flags & 16 else 0)
            size = self._read(address, 1 << (flags & 3))
            chunks = [self._read(address + len(size), int.from_bytes(size, "little"))]
        else:
            raise ValueError(f"no object header is at {address}")
        messages = []
        for chunk in chunks:
            offset, end = 0, len(chunk) - header_bytes
            while offset <= end:
                message_type, length, message_flags = unpack(chunk, offset)
                offset += header_bytes + length
                if message_flags & _SHARED_FLAG or len(chunks) > _MAX_NODE_COUNT:
                    raise ValueError("a message is shared, or there are too many")
                if message_type == _CONTINUATION:
                    content = self._read(*_unpack_range(chunk, offset - length))
                    chunks.append(content if is_old else _strip_signature(content, b"OCHK")[:-4])
                elif message_type != _NIL:
                    messages.append((message_type, chunk[offset - length : offset]))
        return messages

    def _parse_object(self, address: int) -> Object:
        fields: dict[int, bytes] = {}
        attributes, links = [], []
        for message_type, content in self._list_messages(address):
            if message_type == _ATTRIBUTE:
                attributes.append(content)
            elif message_type in (_DATASPACE, _DATATYPE, _OLD_FILL_VALUE, _FILL_VALUE, _FILTERS):
                fields[message_type] = content
            elif message_type == _LINK:
                links.append(content)
            elif message_type == _ATTRIBUTE_INFO:
                attributes += self._list_dense_messages(content, 4 if content[1] & 1 else 2, True)
            elif message_type == _LINK_INFO:
                fields[message_type] = content[:2]
                links += self._list_dense_messages(content, 10 if content[1] & 1 else 2, False)
            elif message_type == _LAYOUT:
                fields[message_type] = content
            elif message_type not in (_GROUP_INFO, _MODIFICATION_TIME):
                raise ValueError(f"message type {message_type} is unknown")
        if layout := fields.get(_LAYOUT, b""):
            fields[_LAYOUT] = _describe_layout(layout)
            if fields[_DATATYPE][0] & 15 == _VARIABLE_LENGTH:
                # Such a fill value is an address. Only h5py reads it, from each file.
                fields.pop(_OLD_FILL_VALUE, None)
                fields.pop(_FILL_VALUE, None)
        members = sorted(map(_parse_link, links))
        description: list[Hashable] = [*sorted(fields.items()), *(link[0] for link in members)]
        plain_attributes, references = {}, {}
        for attribute, is_plain, has_addresses in sorted(map(_parse_attribute, attributes)):
            if has_addresses:
                attribute, addresses = self._resolve_addresses(attribute)
                if addresses:
                    references[attribute.name] = addresses
            if is_plain:
                plain_attributes[attribute.name] = attribute
            description.append(attribute.name if is_plain else attribute)
        return Object(tuple(description), plain_attributes, references, members, layout)

    def _resolve_addresses(self, attribute: Attribute) -> tuple[Attribute, list[int]]:
        """Returns `attribute` without its addresses, and those of them that refer to objects."""
        name, datatype, shape, data = attribute
        assert isinstance(data, bytes)
        if datatype[0] & 15 == _COMPOUND:
            offsets = range(0, len(data), int.from_bytes(datatype[4:8], "little"))
            axes = tuple(data[offset + 8 : offset + 12] for offset in offsets)
            return Attribute(name, datatype, shape, axes), [
                _unpack_address(data, offset)[0] for offset in offsets
            ]
        items = tuple(
            self._get_collection(address)[index] if length else b""
            for length, address, index in struct.iter_unpack("<IQI", data)
        )
        if datatype[1] & 15:
            return Attribute(name, datatype, shape, items), []
        addresses = [address for (address,) in struct.iter_unpack("<Q", b"".join(items))]
        return Attribute(name, datatype, shape, tuple(bytes(len(i)) for i in items)), addresses

    def _get_collection(self, address: int) -> dict[int, bytes]:
        """Returns the objects of a global heap collection by their index."""
        if address not in self._collections:
            header = _strip_signature(self._read(address, 16), b"GCOL\x01")
            content, offset, items = self._read(address, *_unpack_address(header, 3)), 16, {}
            while offset + 16 <= len(content):
                index, length = struct.unpack_from("<H6xQ", content, offset)
                if index == 0:
                    break
                items[index] = content[offset + 16 : offset + 16 + length]
                offset += 16 + length + -length % 8
            self._collections[address] = items
        return self._collections[address]

    def _list_dense_messages(self, info: bytes, offset: int, is_attribute: bool) -> list[bytes]:
        """`info` has the addresses of a fractal heap and of its index of names at `offset`."""
        heap_address, index_address = _unpack_range(info, offset)
        if heap_address == _UNDEFINED_ADDRESS:
            return []
        heap, records = _Heap(self._read, heap_address), _list_records(self._read, index_address)
        if is_attribute and any(record[8] & _SHARED_FLAG for record in records):
            raise ValueError("an attribute is shared")
        return [heap.read_object(item[:8] if is_attribute else item[4:]) for item in records]


class _Heap:
    """A fractal heap without filters, whose blocks are its root or the children of that."""

    def __init__(self, read: _Read, address: int) -> None:
        header = _strip_signature(read(address, 142), b"FRHP\x00")
        filter_bytes, self._huge_index = struct.unpack_from("<2xH13xQ", header)
        fields = struct.unpack_from("<HQQH2xQH", header, 105)
        self._width, self._first_size, self._max_size, offset_bits, self._root, row_count = fields
        if filter_bytes or not self._width * self._first_size:
            raise ValueError("a heap has filters, or no blocks")
        self._read, self._id_split, self._table = read, 1 + (offset_bits + 7) // 8, b""
        if row_count:
            start = 12 + self._id_split
            table = read(self._root, start + 8 * self._width * row_count)
            self._table = _strip_signature(table, b"FHIB\x00")[start - 5 :]

    def read_object(self, heap_id: bytes) -> bytes:
        if heap_id[0] == 16:
            records = _list_records(self._read, self._huge_index)
            ranges = {_unpack_address(item, 16)[0]: _unpack_range(item) for item in records}
            return self._read(*ranges[int.from_bytes(heap_id[1:], "little")])
        offset = int.from_bytes(heap_id[1 : self._id_split], "little")
        length, address = int.from_bytes(heap_id[self._id_split :], "little"), self._root
        row = (offset // (self._width * self._first_size)).bit_length()
        size = self._first_size << max(row - 1, 0)
        if heap_id[0] or size > self._max_size:
            raise ValueError("a heap object is tiny, or below another indirect block")
        if self._table:
            column, offset = divmod(offset % (size * self._width), size)
            [address] = _unpack_address(self._table, 8 * (row * self._width + column))
        return self._read(address + offset, length)


def _list_records(read: _Read, address: int) -> list[bytes]:
    """Returns the records of a B-tree of version 2 with at most two levels, in any order."""
    header = _strip_signature(read(address, 34), b"BTHD\x00")
    node_bytes, size, depth, root, count, total_count = struct.unpack("<xIHH2xQHQ", header)
    if depth > 1 or size == 0:
        raise ValueError(f"a B-tree has depth {depth} and records of {size} bytes")
    contents, leaves = [], [(root, count)] if count else []
    if depth:
        pointer_bytes = 8 + (((node_bytes - 10) // size).bit_length() + 7) // 8
        node = read(root, 6 + count * size + (count + 1) * pointer_bytes)
        node = _strip_signature(node, b"BTIN\x00")[1:]
        contents.append(node[: count * size])
        leaves = [
            (_unpack_address(node, i)[0], int.from_bytes(node[i + 8 : i + pointer_bytes], "little"))
            for i in range(count * size, len(node), pointer_bytes)
        ]
    for leaf, count in leaves:
        contents.append(_strip_signature(read(leaf, 6 + count * size), b"BTLF\x00")[1:])
    if len(content := b"".join(contents)) != total_count * size:
        raise ValueError(f"a B-tree lacks some of its {total_count} records")
    return [content[offset : offset + size] for offset in range(0, len(content), size)]


def _strip_signature(content: bytes, signature: bytes) -> bytes:
    if not content.startswith(signature):
        raise ValueError(f"a block starts with {content[:5]!r}; expected {signature!r}")
    return content[len(signature) :]


def _parse_link(message: bytes) -> tuple[bytes, str, int]:
    version, flags = message[:2]
    if version != 1 or flags & 8:
        raise ValueError("a link is soft or external")
    start = 2 + (8 if flags & 4 else 0) + (1 if flags & 16 else 0)
    name_start = start + (1 << (flags & 3))
    end = name_start + int.from_bytes(message[start:name_start], "little")
    return message[:end], message[name_start:end].decode(), _unpack_address(message, end)[0]


@functools.lru_cache(maxsize=4096)
def _parse_attribute(message: bytes) -> tuple[Attribute, bool, bool]:
    """Also returns whether it is plain, and whether its data has addresses."""
    version, flags, *sizes = struct.unpack_from("<BBHHH", message)
    if version not in (1, 2, 3) or flags:
        raise ValueError("an attribute has a shared type")
    offset, fields = 9 if version == 3 else 8, []
    for size in sizes:
        fields.append(message[offset : offset + size])
        offset += size + (-size % 8 if version == 1 else 0)
    name, datatype, dataspace = fields[0].rstrip(b"\0").decode(), fields[1], fields[2]
    shape = struct.unpack_from(f"<{dataspace[1]}Q", dataspace, 8 if dataspace[0] == 1 else 4)
    if dataspace[0] == 2 and dataspace[3] == 2:
        shape = (0,)
    data = message[offset : offset + math.prod(shape) * int.from_bytes(datatype[4:8], "little")]
    attribute, type_class = Attribute(name, datatype, shape, data), datatype[0] & 15
    is_text = type_class == _VARIABLE_LENGTH and datatype[1] & 15 == 1
    if is_text or type_class in (_INTEGER, _FLOAT, _STRING, _ENUM):
        return attribute, is_plain_attribute(name), is_text
    if (name, type_class) == ("REFERENCE_LIST", _COMPOUND) or (
        type_class == _VARIABLE_LENGTH and datatype[8] & 15 == _REFERENCE
    ):
        return attribute, False, True
    raise ValueError(f"attribute {name!r} has the type class {type_class}")


def _describe_layout(message: bytes) -> bytes:
    """Returns the part of a layout message that has no address and no data."""
    version, layout_class = message[:2]
    if version not in (3, 4, 5) or layout_class > _CHUNKED:
        raise ValueError(f"a layout has version {version} and class {layout_class}")
    if layout_class != _CHUNKED:
        return message[:2]
    if version == 3:
        return message[:3] + message[11 : 11 + 4 * message[2]]
    return message[: 6 + message[3] * message[4]]


def iter_chunks(file: PrefetchedFile, layout: bytes) -> Iterator[tuple[int, int, int]]:
    """Yields the first index on the first axis, the address and the length of each stored chunk.

    A contiguous dataset is one chunk. Of the chunk indexes, only that of HDF5 1.8 is known.
    """
    if layout[1] == _CONTIGUOUS:
        address, length = _unpack_range(layout, 2)
        if address != _UNDEFINED_ADDRESS:
            yield 0, address, length
        return
    if layout[:2] != bytes([3, _CHUNKED]):
        raise ValueError("the chunk index is unknown")
    nodes, entry = [*_unpack_address(layout, 3)], struct.Struct(f"<IIQ{8 * layout[2] - 8}xQ")
    for node in nodes:
        level, count = struct.unpack("<BH", _strip_signature(file.read(node, 8), b"TREE\x01"))
        entries = entry.iter_unpack(file.read(node + 24, count * entry.size))
        for length, skipped_filters, index, address in entries:
            if skipped_filters or len(nodes) > _MAX_NODE_COUNT:
                raise ValueError("a chunk skips a filter, or the index has too many nodes")
            if level:
                nodes.append(address)
            else:
                yield index, address, length

"""Reads a slice of an uncompressed array as one request."""

import math
import operator
from collections.abc import Sequence
from typing import Any, Literal

import numpy as np
from numpy.typing import DTypeLike, NDArray

from cep._arguments import PathArgument, build_pattern_read, split_url
from cep._indexes import Indexes
from cep._strided import StoredArray
from cep.client import get_cached_size
from cep.errors import InvalidRequestError
from cep.filesystem import get_shared_filesystem


def read_array(
    url: str,
    offset: int,
    dtype: DTypeLike,
    shape: int | Sequence[int],
    index: object = ...,
    *,
    order: Literal["C", "F"] = "C",
    config: PathArgument | None = None,
) -> NDArray[Any]:
    """Returns `array[index]`, and transfers only those elements.

    Args:
        url: The file, as `cep://NAME@VERSION/path`.
        offset: The position of the array's first byte in the file.
        dtype: The type of an element, with its byte order, such as `">f8"`.
        shape: The shape of the whole array.
        index: A numpy index, such as `np.s_[30:33, ::-1, [88, 89, 0, 1]]`. If it has several
            arrays, their outer product is transferred.
        order: `"F"` for an array that was written in Fortran order.
        config: The cluster's configuration file. The default is `$CEP_CONFIG`.
    """
    dtype, offset = np.dtype(dtype), operator.index(offset)
    lengths = [operator.index(length) for length in np.atleast_1d(np.array(shape, dtype=object))]
    if offset < 0 or min(lengths, default=0) < 0:
        raise InvalidRequestError(f"offset {offset} and shape {shape} must not be negative")
    if dtype.hasobject or dtype.itemsize == 0 or dtype.subdtype is not None:
        raise InvalidRequestError(f"dtype {dtype} is not an element type of a fixed size")
    if order not in ("C", "F"):
        raise InvalidRequestError(f"order is {order!r}; expected 'C' or 'F'")

    client = get_shared_filesystem(config).client
    url = client.resolve_url(url)
    # A wrong shape or dtype would otherwise go unnoticed whenever the slice fits the file.
    end = offset + math.prod(lengths) * dtype.itemsize
    if (size := get_cached_size(client, url)) is not None and end > size:
        raise InvalidRequestError(f"the array ends at byte {end}, but {url} has {size} bytes")
    array = StoredArray.from_shape(offset, dtype, lengths, order)
    axes, local_index = _split_index(index, lengths)
    version, path = split_url(url)
    content, *later_parts = (
        client.binding.read_all(version, [build_pattern_read(path, patterns)], True).wait()[0]
        for patterns in array.build_pattern_batches(axes)
    )
    for part in later_parts:
        content += part
    result: NDArray[Any] = array.view_values(content, axes)[local_index]
    return result


def _split_index(index: object, shape: Sequence[int]) -> tuple[list[Indexes], tuple[Any, ...]]:
    """Returns the indexes to read on each axis, and the index that turns them into the result."""
    items = index if isinstance(index, tuple) else (index,)
    items = tuple(
        item if item is None or item is ... or isinstance(item, slice) else np.asarray(item)
        for item in items
    )
    axis_count = sum(
        item.ndim if _is_mask(item) else item is not None and item is not ... for item in items
    )
    ellipsis_count = sum(item is ... for item in items)
    if axis_count > len(shape) or ellipsis_count > 1:
        raise IndexError(f"index {index!r} has too many items for shape {tuple(shape)}")
    axes: list[Indexes] = []
    local_items: list[object] = []
    for item in items:
        if item is ...:
            axes += map(range, shape[len(axes) : len(axes) + len(shape) - axis_count])
            local_items.append(item)
        elif item is None or (_is_mask(item) and item.ndim == 0):
            local_items.append(item)
        else:
            for axis_item in _expand_mask(item, shape[len(axes) :]) if _is_mask(item) else [item]:
                indexes, local_item = _split_item(axis_item, shape[len(axes)])
                axes.append(indexes)
                local_items.append(local_item)
    return [*axes, *map(range, shape[len(axes) :])], tuple(local_items)


def _is_mask(item: object) -> bool:
    return isinstance(item, np.ndarray) and item.dtype == np.bool_


def _expand_mask(mask: NDArray[np.bool_], shape: Sequence[int]) -> tuple[NDArray[np.intp], ...]:
    """Returns an integer array for each of the leading axes of `shape` that `mask` covers."""
    if mask.shape != (expected := tuple(shape[: mask.ndim])):
        raise IndexError(f"a mask of shape {mask.shape} indexes axes of shape {expected}")
    return mask.nonzero()


def _split_item(item: object, length: int) -> tuple[Indexes, object]:
    """Like `_split_index`, for one axis of `length` elements."""
    if isinstance(item, slice):
        indexes = range(length)[item]
        direction = slice(None, None, 1 if indexes.step > 0 else -1)
        return indexes[direction], direction
    values = np.asarray(item)
    if values.size and values.dtype.kind not in "iu":
        raise IndexError(f"{item!r} is not an integer, slice, integer array or mask of {length}")
    if values.size and not -length <= values.min() <= values.max() < length:
        raise IndexError(f"index {item!r} is out of bounds for an axis of length {length}")
    unique, positions = np.unique(values.astype(np.intp) % max(length, 1), return_inverse=True)
    return unique, positions.reshape(values.shape) if values.ndim else 0

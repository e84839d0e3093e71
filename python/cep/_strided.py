"""Turns indexes into an array that is stored uncompressed into patterns, and reads them."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from cep._arguments import build_pattern_read, split_url
from cep.client import Client
from cep.errors import InvalidRequestError

# Irregular indexes on several axes multiply, and each pattern is a Python object.
MAX_PATTERN_COUNT = 1_000_000

Indexes: TypeAlias = range | NDArray[np.intp]
"""The selected indexes of one axis, ascending and without repetition."""


@dataclass(frozen=True)
class StoredArray:
    """An array in a file. Its `strides` are in bytes, and its elements lie in `order`."""

    offset: int
    dtype: np.dtype[Any]
    strides: tuple[int, ...]
    order: Literal["C", "F"]

    @classmethod
    def from_shape(
        cls, offset: int, dtype: np.dtype[Any], shape: Sequence[int], order: Literal["C", "F"] = "C"
    ) -> "StoredArray":
        """Returns the contiguous array of `shape`."""
        strides = (
            dtype.itemsize * math.prod(shape[axis + 1 :] if order == "C" else shape[:axis])
            for axis in range(len(shape))
        )
        return cls(offset, dtype, tuple(strides), order)

    def build_patterns(self, axes: Sequence[Indexes]) -> list[list[int]]:
        """Returns patterns whose union is the outer product of `axes`."""
        runs_by_axis = [split_into_runs(indexes) for indexes in axes]
        pattern_count = math.prod(map(len, runs_by_axis))
        if pattern_count > MAX_PATTERN_COUNT:
            raise InvalidRequestError(
                f"the index needs {pattern_count} patterns; the limit is {MAX_PATTERN_COUNT}"
            )
        patterns = []
        for runs in itertools.product(*runs_by_axis):
            pattern = [self.offset, self.dtype.itemsize]
            for run, stride in zip(runs, self.strides, strict=True):
                pattern[0] += run.start * stride
                if len(run) > 1:
                    pattern += [run.step * stride, len(run)]
            patterns.append(pattern)
        return patterns


def split_into_runs(indexes: Indexes) -> list[range]:
    """Splits `indexes` into arithmetic progressions."""
    if isinstance(indexes, range):
        return [indexes] if indexes else []
    runs: list[range] = []
    for index in indexes.tolist():
        last = runs[-1] if runs else range(0)
        if len(last) == 1:
            runs[-1] = range(last.start, index + 1, index - last.start)
        elif last and index == last[-1] + last.step:
            runs[-1] = range(last.start, index + 1, last.step)
        else:
            runs.append(range(index, index + 1))
    return runs


def read_stored_arrays(
    client: Client, url: str, selections: Sequence[tuple[StoredArray, Sequence[Indexes]]]
) -> list[NDArray[Any]]:
    """Returns the outer product of the indexes in each array of one file, with one request."""
    version, path = split_url(url)
    reads = [build_pattern_read(path, array.build_patterns(axes)) for array, axes in selections]
    results = client.binding.read_all(version, reads, True).wait()
    return [
        np.frombuffer(result, array.dtype).reshape(list(map(len, axes)), order=array.order)
        for result, (array, axes) in zip(results, selections, strict=True)
    ]


def convert_to_native_order(values: NDArray[Any]) -> NDArray[Any]:
    """Converts `values` in place to this machine's byte order."""
    if values.dtype.isnative:
        return values
    return values.byteswap(inplace=True).view(values.dtype.newbyteorder("="))

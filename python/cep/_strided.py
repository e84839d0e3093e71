"""Turns indexes into an array that is stored uncompressed into patterns."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from cep._indexes import Indexes, split_into_runs
from cep.errors import InvalidRequestError

# Irregular indexes on several axes multiply, and each pattern is a Python object.
MAX_PATTERN_COUNT = 1_000_000
# This many patterns fit the 8 MiB of an encoded selection.
MAX_REQUEST_PATTERN_COUNT = 100_000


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

    def build_pattern_batches(self, axes: Sequence[Indexes]) -> list[list[list[int]]]:
        """Returns patterns whose union is the outer product of `axes`.

        Each batch fits one request, and its bytes precede those of the next batch.
        """
        runs_by_axis = [split_into_runs(indexes) for indexes in axes]
        pattern_count = math.prod(map(len, runs_by_axis))
        if pattern_count > MAX_PATTERN_COUNT:
            raise InvalidRequestError(
                f"the index needs {pattern_count} patterns; the limit is {MAX_PATTERN_COUNT}"
            )
        if pattern_count > MAX_REQUEST_PATTERN_COUNT:
            long_axes = [axis for axis, indexes in enumerate(axes) if len(indexes) > 1]
            axis = long_axes[0 if self.order == "C" else -1]
            middle = len(axes[axis]) // 2
            return [
                batch
                for half in (axes[axis][:middle], axes[axis][middle:])
                for batch in self.build_pattern_batches([*axes[:axis], half, *axes[axis + 1 :]])
            ]
        patterns = []
        for runs in itertools.product(*runs_by_axis):
            pattern = [self.offset, self.dtype.itemsize]
            for run, stride in zip(runs, self.strides, strict=True):
                pattern[0] += run.start * stride
                if len(run) > 1:
                    pattern += [run.step * stride, len(run)]
            patterns.append(pattern)
        return [patterns]

    def view_values(self, content: bytes, axes: Sequence[Indexes]) -> NDArray[Any]:
        """Returns the outer product of `axes`, given the union of its patterns as `content`."""
        return np.frombuffer(content, self.dtype).reshape(list(map(len, axes)), order=self.order)

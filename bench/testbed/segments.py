"""The dataset's segments, and the bytes that a set of ranges needs with and without proofs."""

from __future__ import annotations

from collections import Counter

import numpy as np
from numpy.typing import NDArray

from workload import Ranges, Workload, expand_selection, merge_ranges

LEAF_SHIFT = 8
HASH_BYTES = 32

HolderBytes = Counter[frozenset[int]]
"""Byte counts by the indexes of the holders that store those bytes."""


def count_bytes_before(ranges: Ranges, offsets: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the number of bytes of the nonempty `ranges` below each of `offsets`."""
    prefix_bytes = np.concatenate(([0], np.cumsum(ranges[:, 1] - ranges[:, 0])))
    indexes = np.searchsorted(ranges[:, 0], offsets, side="right")
    excess = np.where(indexes > 0, np.maximum(ranges[indexes - 1, 1] - offsets, 0), 0)
    result: NDArray[np.int64] = prefix_bytes[indexes] - excess
    return result


def find_covering_blocks(ranges: Ranges, shift: int) -> Ranges:
    """Return the indexes of the blocks of `2**shift` units that overlap `ranges`."""
    return merge_ranges(np.stack((ranges[:, 0] >> shift, ((ranges[:, 1] - 1) >> shift) + 1), 1))


class Segments:
    """A segment is one range, or one series of equally long ranges, with constant holders.

    Each has its own Merkle tree, whose levels are aligned to dataset offsets. Segment `i` is moved
    to the offset `i << self._shift`, so that one array operation handles all trees.
    """

    def __init__(self, workload: Workload) -> None:
        extents = [expand_selection(holder.extents) for holder in workload.holders]
        boundaries = [
            np.array([0, workload.dataset_bytes]),
            *(ranges.ravel() for ranges in extents),
        ]
        self._cuts: NDArray[np.int64] = np.unique(np.concatenate(boundaries))
        masks = np.zeros(len(self._cuts) - 1, dtype=object)
        for index, ranges in enumerate(extents):
            is_held = np.searchsorted(ranges.ravel(), self._cuts[:-1], side="right") % 2 == 1
            masks[is_held] += 1 << index
        order = np.argsort(masks, kind="stable")
        lengths, masks = np.diff(self._cuts)[order], masks[order]
        is_first = np.concatenate(([True], (masks[1:] != masks[:-1]) | (np.diff(lengths) != 0)))
        self._holder_sets = [
            frozenset(index for index in range(mask.bit_length()) if mask >> index & 1)
            for mask in masks[is_first]
        ]
        self._shift = max(workload.dataset_bytes.bit_length(), LEAF_SHIFT) + 1
        self._bases = np.empty(len(order), dtype=np.int64)
        """The displacement of the bytes between each pair of cuts."""
        self._bases[order] = (np.cumsum(is_first) - 1) << self._shift
        self._extents = self._move_ranges(np.array([[0, workload.dataset_bytes]]))

    def count_payload_bytes(self, ranges: Ranges) -> HolderBytes:
        moved = self._move_ranges(ranges)
        return self._group_by_holders(self._sum_by_segment(moved[:, 0], moved[:, 1] - moved[:, 0]))

    def count_verified_bytes(self, ranges: Ranges) -> HolderBytes:
        """Count the whole leaves that overlap `ranges`, and each sibling hash of them once."""
        nodes = find_covering_blocks(self._move_ranges(ranges), LEAF_SHIFT)
        offsets = nodes << LEAF_SHIFT
        leaf_bytes = np.diff(count_bytes_before(self._extents, offsets)).ravel()
        totals = self._sum_by_segment(offsets[:, 0], leaf_bytes)
        for shift in range(LEAF_SHIFT, self._shift - 1):
            starts, ends = nodes[:, 0], nodes[:, 1]
            siblings = np.concatenate((starts[starts % 2 == 1] - 1, ends[ends % 2 == 1])) << shift
            # A node without bytes of its segment does not exist.
            indexes = np.searchsorted(self._extents[:, 1], siblings, side="right")
            next_starts = self._extents[np.minimum(indexes, len(self._extents) - 1), 0]
            exists = (indexes < len(self._extents)) & (next_starts < siblings + (1 << shift))
            totals += self._sum_by_segment(siblings, exists * HASH_BYTES)
            nodes = find_covering_blocks(nodes, 1)
        return self._group_by_holders(totals)

    def _move_ranges(self, ranges: Ranges) -> Ranges:
        """Split `ranges` at the cuts, and move each piece to the offset of its segment."""
        first = np.searchsorted(self._cuts, ranges[:, 0], side="right") - 1
        counts = np.searchsorted(self._cuts, ranges[:, 1], side="left") - first
        if len(ranges) and ranges[-1, 1] > self._cuts[-1]:
            raise ValueError(f"offset {ranges[-1, 1]} exceeds dataset_bytes={self._cuts[-1]}")
        indexes = np.arange(counts.sum()) + np.repeat(first - np.cumsum(counts) + counts, counts)
        bounds = self._cuts[indexes, None], self._cuts[indexes + 1, None]
        pieces = np.clip(np.repeat(ranges, counts, axis=0), *bounds)
        return merge_ranges(pieces + self._bases[indexes, None])

    def _sum_by_segment(
        self, offsets: NDArray[np.int64], byte_counts: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        sums = np.bincount(offsets >> self._shift, byte_counts, len(self._holder_sets))
        return sums.astype(np.int64)

    def _group_by_holders(self, segment_bytes: NDArray[np.int64]) -> HolderBytes:
        result: HolderBytes = Counter()
        for index in np.flatnonzero(segment_bytes):
            result[self._holder_sets[index]] += int(segment_bytes[index])
        return result

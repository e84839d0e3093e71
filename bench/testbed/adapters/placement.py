"""Which holders have which bytes, for the systems whose clients are given that in advance."""

from __future__ import annotations

from collections import defaultdict

import numpy as np

from workload import Worker, Workload, expand_selection

Replicas = tuple[str, ...]
"""The IDs of the holders of some bytes."""
Batch = list[list[int]]
"""Ascending [start, end) pairs."""


class Placement:
    def __init__(self, workload: Workload) -> None:
        extents = [expand_selection(holder.extents) for holder in workload.holders]
        cuts = np.unique(np.concatenate([[0, workload.dataset_bytes], *map(np.ravel, extents)]))
        self._cuts = cuts
        self._replicas: list[Replicas] = [() for _ in cuts[1:]]
        for holder, ranges in zip(workload.holders, extents, strict=True):
            for first, last in np.searchsorted(cuts, ranges):
                for index in range(first, last):
                    self._replicas[index] += (holder.id,)
        groups = sorted(set(filter(None, self._replicas)))
        self.group_names = {replicas: f"group-{index}" for index, replicas in enumerate(groups)}
        """A name for the bytes of each set of holders. A cache needs it as an object name."""

    def plan_requests(
        self, worker: Worker, max_bytes: int, max_range_count: int
    ) -> list[tuple[Replicas, Batch]]:
        """Split the selection of `worker` into batches of ranges that have the same holders."""
        ranges = expand_selection(worker.selection)
        indexes = np.searchsorted(self._cuts, ranges[:, 0], side="right") - 1
        batches: defaultdict[Replicas, list[Batch]] = defaultdict(list)
        free_bytes: defaultdict[Replicas, int] = defaultdict(int)
        for (start, end), index in zip(ranges.tolist(), indexes.tolist(), strict=True):
            while start < end:
                replicas, segment_end = self._replicas[index], int(self._cuts[index + 1])
                if not free_bytes[replicas] or len(batches[replicas][-1]) == max_range_count:
                    batches[replicas].append([])
                    free_bytes[replicas] = max_bytes
                length = min(min(end, segment_end) - start, free_bytes[replicas])
                batches[replicas][-1].append([start, start + length])
                free_bytes[replicas] -= length
                start += length
                index += start == segment_end
        return [(replicas, batch) for replicas, items in batches.items() for batch in items]

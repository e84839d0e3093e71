#!/usr/bin/env python3
"""Print the least makespan of each workload if a worker relays only bytes that it requests.

The floor of `bound.py` takes first copies, uplinks and racks one at a time. This linear program
takes them together, over classes of leaves that have the same requesters and holders. Holders may
relay any bytes, as their stages do. It is approximate: it samples the classes if they are many, and
gives each class the mean share of hashes.
"""

from __future__ import annotations

import argparse
from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linprog
from scipy.sparse import csr_matrix

from bound import Bound, compute_floor, merge_selections
from segments import LEAF_SHIFT, find_covering_blocks
from workload import (
    Holder,
    Ranges,
    Worker,
    Workload,
    expand_selection,
    group_workers,
    load_workload,
)

MAX_CLASS_COUNT = 900
MIN_CLASSES_PER_HOLDER = 32
"""With fewer, the sample would overload some holders by chance, and exceed real makespans."""
UNIT_BYTES = 1e6


class Program:
    """Minimizes variable 0, the makespan, subject to `sum of terms <= limits[row]` for each row."""

    def __init__(self) -> None:
        self.limits: dict[Hashable, float] = defaultdict(float)
        self._terms: list[tuple[Hashable, int, float]] = []
        self._bounds: list[tuple[float, float | None]] = [(0, None)]

    def add_capacity(self, row: Hashable, bytes_per_s: int, start_s: float = 0) -> None:
        self._terms.append((row, 0, -bytes_per_s / UNIT_BYTES))
        self.limits[row] -= start_s * bytes_per_s / UNIT_BYTES

    def add_flow(
        self, terms: dict[Hashable, float], low: float = 0, high: float | None = None
    ) -> None:
        self._terms += [(row, len(self._bounds), factor) for row, factor in terms.items()]
        self._bounds.append((low, high))

    def minimize_makespan(self) -> float:
        rows, columns, factors = zip(*self._terms, strict=True)
        indexes = {row: index for index, row in enumerate(dict.fromkeys(rows))}
        matrix = csr_matrix((factors, ([indexes[row] for row in rows], columns)))
        costs = [1] + [0] * (len(self._bounds) - 1)
        result = linprog(costs, matrix, [self.limits[row] for row in indexes], bounds=self._bounds)
        if not result.success:
            raise RuntimeError(f"the linear program has no solution: {result.message}")
        return float(result.fun)


@dataclass(frozen=True)
class LeafClass:
    size: float
    """In units of UNIT_BYTES."""
    workers: list[Worker]
    holders: list[Holder]


def find_classes(
    requests: list[Ranges], extents: list[Ranges]
) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """Return the size of each class that some request has, and one of its offsets."""
    rng, sets = np.random.default_rng(1), [*requests, *extents]
    offsets = np.concatenate([ranges.ravel() for ranges in sets])
    order = np.argsort(offsets, kind="stable")
    # The XOR of the random keys of the sets that contain an offset identifies its class.
    keys = np.concatenate([np.full(ranges.size, rng.integers(1 << 62)) for ranges in sets])
    steps = np.concatenate(
        [np.tile([1, -1], len(x)) * (i < len(requests)) for i, x in enumerate(sets)]
    )
    request_counts, lengths = np.cumsum(steps[order])[:-1], np.diff(offsets[order])
    kept = np.flatnonzero((lengths > 0) & (request_counts > 0))
    class_keys = np.bitwise_xor.accumulate(keys[order])[kept]
    _, firsts, classes = np.unique(class_keys, return_index=True, return_inverse=True)
    by_offset = np.argsort(firsts)
    sizes, firsts = np.bincount(classes, lengths[kept])[by_offset], kept[firsts[by_offset]]
    probabilities = np.ones(len(sizes))
    if len(sizes) > MAX_CLASS_COUNT:
        weights = sizes * np.sqrt(request_counts[firsts])
        probabilities = np.minimum(1, weights * MAX_CLASS_COUNT / weights.sum())
    is_sampled = np.diff(np.floor(np.cumsum(probabilities) + 0.5), prepend=0) > 0
    return (sizes / probabilities)[is_sampled], offsets[order][firsts[is_sampled]]


def list_classes(workload: Workload, requested_bytes: int) -> list[LeafClass]:
    """A shared host counts as one worker, which starts with its first task."""
    groups = [(owner, group) for owner, group in group_workers(workload) if group]
    workers = [
        Worker(o.id, o.upload_bytes_per_s, o.download_bytes_per_s, group[0].start_s, [], o.rack)
        for o, group in groups
    ]
    requests = [
        find_covering_blocks(merge_selections(g), LEAF_SHIFT) << LEAF_SHIFT for _, g in groups
    ]
    extents = [expand_selection(holder.extents) for holder in workload.holders]
    sizes, offsets = find_classes(requests, extents)
    is_requested, is_stored = (
        np.array([np.searchsorted(ranges.ravel(), offsets, "right") % 2 for ranges in sets]).T
        for sets in (requests, extents)
    )
    sizes *= requested_bytes / UNIT_BYTES / (is_requested.sum(axis=1) * sizes).sum()
    return [
        LeafClass(
            size,
            [workers[index] for index in np.flatnonzero(worker_mask)],
            [workload.holders[index] for index in np.flatnonzero(holder_mask)],
        )
        for size, worker_mask, holder_mask in zip(sizes, is_requested, is_stored, strict=True)
    ]


def add_class(
    program: Program, workload: Workload, index: int, leaves: LeafClass, start_s: float
) -> None:
    """Add the flows that deliver `leaves` to the workers that start at `start_s` or later."""
    late_workers = [worker for worker in leaves.workers if worker.start_s >= start_s]
    if not late_workers or not leaves.holders:
        return
    new_size = leaves.size * (len(late_workers) == len(leaves.workers))
    worker_racks = {worker.rack for worker in late_workers}
    holder_racks = {holder.rack for holder in leaves.holders}
    first_copy, core, exits = ("first copy", index), ("demand", index, None), ("exits", index)
    program.limits[first_copy] -= new_size
    if None not in holder_racks and worker_racks - holder_racks:
        program.limits[exits] -= new_size
    for worker in late_workers:
        program.limits["demand", index, worker.rack] -= leaves.size
    for holder in leaves.holders:
        demand = ("demand", index, holder.rack)
        program.add_flow({holder.id: 1, ("holders", holder.rack): 1, demand: -1, first_copy: -1})
    if len(leaves.workers) > 1:
        for worker in leaves.workers:
            program.add_flow({worker.id: 1, ("demand", index, worker.rack): -1})
        # A stage must receive a copy before it can send one to each worker.
        gain = 1 - 1 / len(late_workers) if new_size else 1
        for rack_id in dict.fromkeys(holder.rack for holder in workload.holders):
            program.add_flow({("holders", rack_id): 1, ("demand", index, rack_id): -gain})
    for rack in workload.racks:
        demand, is_remote = ("demand", index, rack.id), rack.id in worker_racks - holder_racks
        program.add_flow({("inbound", rack.id): 1, demand: -1, core: 1}, low=new_size * is_remote)
        has_holder = rack.id in holder_racks
        program.add_flow({("outbound", rack.id): 1, demand: 1, core: -1, exits: -has_holder})


def solve_program(workload: Workload, classes: list[LeafClass], start_s: float) -> float:
    """Return the least makespan of the workers that start at `start_s` or later."""
    program = Program()
    for worker in {worker.id: worker for leaves in classes for worker in leaves.workers}.values():
        program.add_capacity(worker.id, worker.upload_bytes_per_s, max(start_s, worker.start_s))
    for holder in workload.holders:
        for row in (holder.id, ("holders", holder.rack)):
            program.add_capacity(row, holder.upload_bytes_per_s, start_s)
    for rack in workload.racks:
        program.add_capacity(("inbound", rack.id), rack.download_bytes_per_s, start_s)
        program.add_capacity(("outbound", rack.id), rack.upload_bytes_per_s, start_s)
    for index, leaves in enumerate(classes):
        add_class(program, workload, index, leaves, start_s)
    return program.minimize_makespan()


def compute_class_bound(workload: Workload, floor: Bound) -> float:
    """Return the greater of the floor and the program's result, or the floor for many holders."""
    if MIN_CLASSES_PER_HOLDER * len(workload.holders) > MAX_CLASS_COUNT:
        return floor.bound_s
    classes = list_classes(workload, floor.requested_bytes)
    starts_s = sorted({w.id: w.start_s for leaves in classes for w in leaves.workers}.values())
    times_s = {0, starts_s[len(starts_s) // 2]}
    return max(floor.bound_s, *(solve_program(workload, classes, time_s) for time_s in times_s))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", type=Path)
    for path in parser.parse_args().workloads:
        loaded = load_workload(path)
        print(f"{path}: {compute_class_bound(loaded, compute_floor(loaded)):.2f} s")

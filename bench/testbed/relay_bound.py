#!/usr/bin/env python3
"""Print the least makespan of each workload if a worker relays only bytes that it requests.

The bound of `bound.py` pools all uplinks. This linear program finds the workloads on which no
schedule of cep can reach it. Holders may still send any bytes, as their stages do.
It counts whole leaves, but no hashes, and it ignores the download rates.
"""

from __future__ import annotations

import argparse
from collections import defaultdict
from collections.abc import Hashable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linprog
from scipy.sparse import csr_matrix

from bound import find_remote_ranges, merge_selections
from segments import LEAF_SHIFT, count_bytes_before, find_covering_blocks
from workload import Ranges, Workload, expand_selection, load_workload

SLICE_COUNT = 600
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
        self, terms: dict[Hashable, int], low: float = 0, high: float | None = None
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


def compute_relay_bound(workload: Workload) -> float:
    cuts = np.linspace(0, workload.dataset_bytes, SLICE_COUNT + 1).astype(np.int64)

    def count_by_slice(ranges: Ranges) -> NDArray[np.float64]:
        if len(ranges) == 0:
            return np.zeros(SLICE_COUNT)
        leaves = find_covering_blocks(ranges, LEAF_SHIFT) << LEAF_SHIFT
        return np.diff(count_bytes_before(leaves, cuts)) / UNIT_BYTES

    program = Program()
    sizes = np.array([count_by_slice(expand_selection(w.selection)) for w in workload.workers])
    union = count_by_slice(merge_selections(workload.workers))
    slices = np.flatnonzero(union)
    for index in slices:  # The first copy cannot come from a worker.
        program.limits["relayed", index] = max(0, sizes[:, index].sum() - union[index])
    for worker, own in zip(workload.workers, sizes, strict=True):
        program.add_capacity(("worker", worker.id), worker.upload_bytes_per_s, worker.start_s)
        for index in np.flatnonzero(own):
            demand = ("demand", worker.rack, index)
            program.limits[demand] -= own[index]
            overlap = np.minimum(sizes[:, index], own[index]).sum() - own[index]
            terms: dict[Hashable, int] = {
                ("worker", worker.id): 1,
                ("relayed", index): 1,
                demand: -1,
            }
            program.add_flow(terms, high=max(0, overlap))
    for holder in workload.holders:
        program.add_capacity(("holders", holder.rack), holder.upload_bytes_per_s)
    for rack_id in dict.fromkeys(holder.rack for holder in workload.holders):
        for index in slices:
            program.add_flow({("holders", rack_id): 1, ("demand", rack_id, index): -1})
    for rack in workload.racks:
        program.add_capacity(("inbound", rack.id), rack.download_bytes_per_s)
        program.add_capacity(("outbound", rack.id), rack.upload_bytes_per_s)
        remote = count_by_slice(find_remote_ranges(workload, rack))
        for index in slices:  # The core router's demand is that of the hosts without a rack.
            demand, core = ("demand", rack.id, index), ("demand", None, index)
            program.add_flow({("inbound", rack.id): 1, demand: -1, core: 1}, low=remote[index])
            program.add_flow({("outbound", rack.id): 1, demand: 1, core: -1})
    return program.minimize_makespan()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", type=Path)
    for path in parser.parse_args().workloads:
        print(f"{path}: {compute_relay_bound(load_workload(path)):.2f} s")

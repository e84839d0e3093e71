#!/usr/bin/env python3
"""Write a workload of any kind as JSON to standard output.

The kinds are those of `generate.py`, `family`, `irregular`, `patches`, and variants of `mixed`.
"""

from __future__ import annotations

import math
import random
from collections.abc import Callable
from dataclasses import replace

import family
import generate
import irregular
import patches
from generate import SCALES, Scale
from workload import SMALL_REQUEST_BYTES, Fault, Holder, Worker, Workload

RESTART_DELAY_S = 10.0
SCHEDULER_PAUSE_S = 14.0  # Long enough for every worker to pull without a leader.

Variant = Callable[[random.Random, Scale, Workload], Workload]


def sustain_load(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Replace the requests with a long stream of smaller and slower ones, for fault tests."""
    reduced = replace(
        scale,
        worker_count=scale.worker_count * 10,
        hot_bytes=scale.hot_bytes // 5,
        request_bytes=scale.request_bytes // 5,
        worker_bytes_per_s=scale.worker_bytes_per_s // 4,
    )
    selectors = [generate.select_hot_region, generate.select_basin, generate.select_variables]
    limit_s = 36 * scale.nominal_s
    workers = [
        replace(worker, start_s=round(rng.uniform(0, limit_s), 3))
        for worker in generate.build_workers(rng, reduced, list(selectors))
    ]
    return replace(base, workers=workers)


def find_replicated_ranges(holders: list[Holder]) -> list[tuple[int, int]]:
    """Return the [start, end) ranges that the first holder shares with another holder."""
    overlaps = (
        (max(offset, other_offset), min(offset + length, other_offset + other_length))
        for offset, length in holders[0].extents
        for other in holders[1:]
        for other_offset, other_length in other.extents
    )
    return [(start, end) for start, end in overlaps if end - start > SMALL_REQUEST_BYTES]


def add_small_requests(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Add requests of at most 100 kB during the bulk transfers, for data that h0 replicates."""
    ranges, rate = find_replicated_ranges(base.holders), scale.worker_bytes_per_s
    workers = list(base.workers)
    for index in range(min(scale.worker_count, 100)):
        start, end = rng.choice(ranges)
        length = int(family.sample_log_uniform(rng, 1_000, SMALL_REQUEST_BYTES))
        start_s = round(rng.uniform(0.2, 0.7) * scale.nominal_s, 3)
        selection = [[rng.randrange(start, end - length), length]]
        workers.append(Worker(f"s{index}", rate, rate, start_s, selection))
    return replace(base, workers=workers)


def kill_host(target: str) -> Variant:
    """Return a variant that kills `target` at peak traffic and restarts it."""

    def add_fault(_rng: random.Random, scale: Scale, base: Workload) -> Workload:
        duration_s = scale.nominal_s
        fault = Fault(0.35 * duration_s, "kill", target, 0.4 * duration_s)
        return replace(base, faults=[*base.faults, fault])

    return add_fault


def kill_tenth(role: str) -> Variant:
    """Return a variant that kills 10% of the nodes of `role` at once and restarts them."""

    def add_faults(rng: random.Random, scale: Scale, base: Workload) -> Workload:
        ids = [node.id for node in getattr(base, f"{role}s")]
        if not ids:
            raise ValueError(f"workload {base.name} has no {role}s")
        at_s = 0.35 * scale.nominal_s
        targets = rng.sample(ids, math.ceil(len(ids) / 10))
        faults = [Fault(at_s, "kill", target, RESTART_DELAY_S) for target in targets]
        return replace(base, faults=[*base.faults, *faults])

    return add_faults


VARIANTS: dict[str, list[Variant]] = {
    "small-requests": [add_small_requests],
    "small-requests-leader-kill": [add_small_requests, kill_host("leader")],
    "small-requests-holder-kill": [add_small_requests, kill_host("h0")],
    "sustained": [sustain_load],
    "leader-kill": [kill_host("leader")],
    "holder-kills": [kill_tenth("holder")],
    "worker-kills": [kill_tenth("worker")],
    "agent-kills": [kill_tenth("host")],
    "all-kills": [kill_host("leader"), kill_tenth("holder"), kill_tenth("worker")],
}
KINDS = [
    *generate.KINDS,
    "family",
    "irregular",
    "patches",
    "unnamed-patches",
    "spread-hotspot",
    "basins-scheduler-pause",
    *VARIANTS,
]


def build_workload(kind: str, scale_name: str, seed: int) -> Workload:
    """Return the workload of any kind in KINDS, including those of `generate.py`."""
    if kind == "family":
        return family.build_workload(scale_name, seed)
    if kind == "irregular":
        return irregular.build_workload(scale_name, seed)
    if kind == "patches":
        return patches.build_workload(scale_name, seed)
    if kind == "unnamed-patches":
        base = patches.build_workload(scale_name, seed)
        workers = [replace(worker, job="") for worker in base.workers]
        return replace(base, name=f"{kind}-{scale_name}", workers=workers)
    if kind == "spread-hotspot":
        base, rng = generate.build_workload("hotspot", scale_name, seed), random.Random(seed)
        limit_s = generate.SCALES[scale_name].nominal_s
        workers = [replace(w, start_s=round(rng.uniform(0, limit_s), 3)) for w in base.workers]
        return replace(base, name=f"{kind}-{scale_name}", workers=workers)
    if kind == "basins-scheduler-pause":
        base = generate.build_workload("basins", scale_name, seed)
        at_s = 0.35 * generate.SCALES[scale_name].nominal_s
        faults = [Fault(at_s, "pause", f"scheduler-{i}", SCHEDULER_PAUSE_S) for i in range(3)]
        return replace(base, name=f"{kind}-{scale_name}", faults=faults)
    if kind not in VARIANTS:
        return generate.build_workload(kind, scale_name, seed)
    workload, rng = generate.build_workload("mixed", scale_name, seed), random.Random(f"{seed}")
    for variant in VARIANTS[kind]:
        workload = variant(rng, SCALES[scale_name], workload)
    return replace(workload, name=f"{kind}-{scale_name}")


if __name__ == "__main__":
    generate.print_workload(__doc__, KINDS, build_workload)

#!/usr/bin/env python3
"""Write a workload with uneven links, placement, demand or faults as JSON to standard output.

Each workload is the `mixed` workload of `generate.py` with one property changed.
"""

from __future__ import annotations

import itertools
import math
import random
from collections.abc import Callable
from dataclasses import replace

import generate
from generate import HEADER_BYTES, ROW_BYTES, SCALES, Scale, Selection, sample_zipf
from workload import Fault, Holder, Worker, Workload

SMALL_REQUEST_BYTES = 100_000
RESTART_DELAY_S = 10.0
HOT_REGION_COUNT = 4
TILE_COLUMN_COUNT = 4
CHUNKS_PER_REQUEST = 600

Variant = Callable[[random.Random, Scale, Workload], Workload]


def get_nominal_duration(scale: Scale) -> float:
    """Return the seconds in which one worker downloads the hot region."""
    return scale.hot_bytes / scale.worker_bytes_per_s


def sample_log_uniform(rng: random.Random, low: int, high: int) -> int:
    return int(math.exp(rng.uniform(math.log(low), math.log(high))))


def vary_links(rng: random.Random, _scale: Scale, base: Workload) -> Workload:
    """Give workers three download rates, with uplinks of 25% to 100% of the downlink."""
    workers = []
    for worker in base.workers:
        download = int(worker.download_bytes_per_s * rng.choices((0.6, 1, 2.5), (2, 5, 3))[0])
        upload = int(download * rng.choice((0.25, 0.5, 1, 1)))
        workers.append(replace(worker, download_bytes_per_s=download, upload_bytes_per_s=upload))
    holders = [
        replace(holder, upload_bytes_per_s=int(holder.upload_bytes_per_s * rng.uniform(0.7, 2)))
        for holder in base.holders
    ]
    return replace(base, holders=holders, workers=workers)


def degrade_holders(rng: random.Random, _scale: Scale, base: Workload) -> Workload:
    """Reduce the uplink of one hot holder, and of a fifth of the others, to 25%."""
    others = rng.sample(base.holders[2:], max(1, len(base.holders) // 5))
    degraded_ids = {holder.id for holder in (base.holders[0], *others)}
    holders = [
        replace(holder, upload_bytes_per_s=holder.upload_bytes_per_s // 4)
        if holder.id in degraded_ids
        else holder
        for holder in base.holders
    ]
    return replace(base, holders=holders)


def skew_replicas(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Draw one replica of each extent from a Zipf distribution, and usually a uniform second."""
    extents: list[Selection] = [[] for _ in base.holders]
    mean_bytes, offset = scale.dataset_bytes // (scale.holder_count * 12), 0
    while offset < scale.dataset_bytes:
        length = min(rng.randint(mean_bytes // 4, mean_bytes * 2), scale.dataset_bytes - offset)
        indexes = {sample_zipf(rng, scale.holder_count)}
        if rng.random() < 0.85:
            indexes.add(rng.randrange(scale.holder_count))
        for index in indexes:
            extents[index].append([offset, length])
        offset += length
    holders = [replace(h, extents=items) for h, items in zip(base.holders, extents, strict=True)]
    return replace(base, holders=holders)


def move_hot_region(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Start the workers in overlapping groups, each of which requests a different region."""
    offsets = [
        rng.randrange(scale.dataset_bytes - scale.hot_bytes) for _ in range(HOT_REGION_COUNT)
    ]
    interval_s, workers = get_nominal_duration(scale) / HOT_REGION_COUNT, []
    for index, worker in enumerate(base.workers):
        group = index % HOT_REGION_COUNT
        head, tail = (rng.randrange(scale.hot_bytes // 10) for _ in range(2))
        selection = [[offsets[group] + head, scale.hot_bytes - head - tail]]
        start_s = round((group + rng.uniform(0, 0.2)) * interval_s, 3)
        workers.append(replace(worker, selection=selection, start_s=start_s))
    return replace(base, workers=workers)


def select_chunks(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Request compressed chunks of irregular size, with gaps, from skewed starting positions."""
    mean_bytes, cuts = scale.request_bytes // CHUNKS_PER_REQUEST, [HEADER_BYTES]
    while cuts[-1] + 3 * mean_bytes < scale.dataset_bytes:
        cuts.append(cuts[-1] + sample_log_uniform(rng, mean_bytes // 4, mean_bytes * 5 // 2))
    window_count, workers = (len(cuts) - 1) // (CHUNKS_PER_REQUEST * 2), []
    for worker in base.workers:
        first = sample_zipf(rng, window_count) * 7_919 % window_count * CHUNKS_PER_REQUEST * 2
        chunk_count = int(CHUNKS_PER_REQUEST * rng.uniform(0.4, 1))
        indexes = sorted(rng.sample(range(first, first + CHUNKS_PER_REQUEST * 2), chunk_count))
        selection = [[cuts[index], cuts[index + 1] - cuts[index]] for index in indexes]
        workers.append(replace(worker, selection=selection))
    return replace(base, workers=workers)


def vary_request_sizes(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Draw request sizes log-uniformly, from 1 kB to four times the usual size."""
    workers = []
    for worker in base.workers:
        length = sample_log_uniform(rng, 1_000, scale.request_bytes * 4)
        offset = generate.sample_fields(rng, scale, math.ceil(length / scale.field_bytes))
        workers.append(replace(worker, selection=[[offset, length]]))
    return replace(base, workers=workers)


def tile_holders(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Store the array as strided tiles, as MPI ranks write it, and replicate half of them."""
    extents: list[Selection] = [[] for _ in base.holders]
    extents[0].append([0, HEADER_BYTES])
    row_count = (scale.dataset_bytes - HEADER_BYTES) // ROW_BYTES
    band_count, width = scale.holder_count * 2, ROW_BYTES // TILE_COLUMN_COUNT
    first_rows = [row_count * band // band_count for band in range(band_count + 1)]
    for first_row, end_row in itertools.pairwise(first_rows):
        for column in range(TILE_COLUMN_COUNT):
            offset = HEADER_BYTES + first_row * ROW_BYTES + column * width
            for index in rng.sample(range(scale.holder_count), rng.randint(1, 2)):
                extents[index].append([offset, width, ROW_BYTES, end_row - first_row])
    holders = [replace(h, extents=items) for h, items in zip(base.holders, extents, strict=True)]
    return replace(base, holders=holders)


def stagger_starts(rng: random.Random, scale: Scale, base: Workload) -> Workload:
    """Spread the starts, so that a relay that exits on completion interrupts its receivers."""
    limit_s = get_nominal_duration(scale) / 2
    workers = [replace(w, start_s=round(rng.uniform(0, limit_s), 3)) for w in base.workers]
    return replace(base, workers=workers)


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
    limit_s = 36 * get_nominal_duration(scale)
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
        length = sample_log_uniform(rng, 1_000, SMALL_REQUEST_BYTES)
        start_s = round(rng.uniform(0.2, 0.7) * get_nominal_duration(scale), 3)
        selection = [[rng.randrange(start, end - length), length]]
        workers.append(Worker(f"s{index}", rate, rate, start_s, selection))
    return replace(base, workers=workers)


def kill_host(target: str) -> Variant:
    """Return a variant that kills `target` at peak traffic and restarts it."""

    def add_fault(_rng: random.Random, scale: Scale, base: Workload) -> Workload:
        duration_s = get_nominal_duration(scale)
        fault = Fault(0.35 * duration_s, "kill", target, 0.4 * duration_s)
        return replace(base, faults=[*base.faults, fault])

    return add_fault


def kill_tenth(role: str) -> Variant:
    """Return a variant that kills 10% of the holders or workers at once and restarts them."""

    def add_faults(rng: random.Random, scale: Scale, base: Workload) -> Workload:
        ids = [node.id for node in (base.holders if role == "holder" else base.workers)]
        at_s = 0.35 * get_nominal_duration(scale)
        targets = rng.sample(ids, math.ceil(len(ids) / 10))
        faults = [Fault(at_s, "kill", target, RESTART_DELAY_S) for target in targets]
        return replace(base, faults=[*base.faults, *faults])

    return add_faults


VARIANTS: dict[str, list[Variant]] = {
    "unequal-links": [vary_links],
    "degraded-holders": [degrade_holders],
    "skewed-replicas": [skew_replicas],
    "moving-hotspot": [move_hot_region],
    "chunks": [select_chunks],
    "request-sizes": [vary_request_sizes],
    "strided-holders": [tile_holders],
    "early-exit": [stagger_starts],
    "small-requests": [add_small_requests],
    "small-requests-leader-kill": [add_small_requests, kill_host("leader")],
    "small-requests-holder-kill": [add_small_requests, kill_host("h0")],
    "sustained": [sustain_load],
    "leader-kill": [kill_host("leader")],
    "holder-kills": [kill_tenth("holder")],
    "worker-kills": [kill_tenth("worker")],
    "all-kills": [kill_host("leader"), kill_tenth("holder"), kill_tenth("worker")],
}
KINDS = [*generate.KINDS, *VARIANTS]


def build_workload(kind: str, scale_name: str, seed: int) -> Workload:
    """Return the workload of any kind in KINDS, including those of `generate.py`."""
    if kind not in VARIANTS:
        return generate.build_workload(kind, scale_name, seed)
    workload, rng = generate.build_workload("mixed", scale_name, seed), random.Random(f"{seed}")
    for variant in VARIANTS[kind]:
        workload = variant(rng, SCALES[scale_name], workload)
    return replace(workload, name=f"{kind}-{scale_name}")


if __name__ == "__main__":
    generate.print_workload(__doc__, KINDS, build_workload)

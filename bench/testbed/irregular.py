"""A family in which thousands of short, irregular runs overlap in part, and holders are scarce.

The requests resemble selections of records, such as particles or compressed chunks, by a predicate.
"""

from __future__ import annotations

import itertools
import random
from functools import partial

import bound
from family import calibrate_term, draw_holders, sample_log_uniform, scale_holders
from generate import SCALES, Selection, assign_hosts, sample_zipf
from segments import Segments
from workload import Worker, Workload

MEAN_RUN_BYTES_RANGE = (400, 20_000)
RUN_COUNT_RANGE = (1_000, 4_000)


def draw_records(rng: random.Random, first_offset: int, mean_bytes: float, count: int) -> Selection:
    """Return `count` runs, of which some are adjacent."""
    gap_factor, offset, records = rng.choice((0, 0.5, 3)), first_offset, []
    for _ in range(count):
        length = int(sample_log_uniform(rng, mean_bytes / 4, mean_bytes * 2.4))
        records.append([offset, length])
        offset += length + int(gap_factor * rng.expovariate(1 / mean_bytes))
    return records


def select_records(
    rng: random.Random, records: Selection, count: int, is_trimmed: bool
) -> Selection:
    selection = sorted(rng.sample(records, count))
    if not is_trimmed:
        return selection
    margins = (int(length * rng.uniform(0, 0.3)) for _, length in selection)
    return [
        [offset + x, length - x] for (offset, length), x in zip(selection, margins, strict=True)
    ]


def build_workload(scale_name: str, seed: int) -> Workload:
    rng, scale, traits = random.Random(f"irregular-{seed}"), SCALES[scale_name], list[str]()
    holders = draw_holders(rng, scale, traits)
    mean_bytes = sample_log_uniform(rng, *MEAN_RUN_BYTES_RANGE)
    run_count = min(rng.randint(*RUN_COUNT_RANGE), int(scale.request_bytes / 2 / mean_bytes))
    density, is_trimmed = sample_log_uniform(rng, 0.05, 0.7), rng.random() < 0.5
    worker_count = int(scale.worker_count * rng.uniform(0.25, 0.7))
    region_count = max(1, round(worker_count / sample_log_uniform(rng, 3, 48)))
    regions = []
    for offset in rng.sample(range(scale.dataset_bytes), region_count):
        records = draw_records(rng, offset // 2, mean_bytes, int(run_count / density))
        regions.append(list(itertools.takewhile(lambda x: sum(x) <= scale.dataset_bytes, records)))
    traits.append(f"{worker_count} workers in {region_count} regions select {density:.0%} of them")
    traits.append(f"{run_count} {'trimmed ' * is_trimmed}runs of {mean_bytes:.0f} B")
    # A worker's own link needs a third of the nominal time.
    rate = int(run_count * mean_bytes * 3 / scale.nominal_s) * scale.tasks_per_host
    workers = []
    for index in range(worker_count):
        records = regions[sample_zipf(rng, region_count)]
        selection = select_records(rng, records, max(1, int(len(records) * density)), is_trimmed)
        workers.append(Worker(f"w{index}", rate, rate, 0.0, selection))
    name, description = f"irregular-{scale_name}", "; ".join(traits)
    workload = Workload(name, seed, scale.dataset_bytes, holders, workers, [], [], description)
    workload = assign_hosts(workload, scale)
    demand = bound.count_demand(workload, Segments(workload).count_verified_bytes)
    return calibrate_term(
        partial(scale_holders, workload),
        lambda w: bound.compute_late_first_copy_time(w, demand.first_copies),
        (1 / 200, 32),
        scale.nominal_s,
        1.0,
    )

"""A family of workloads, in which one seed draws every property independently.

The requests come from one to three populations of workers. The rates are then calibrated so that
one, two or three terms of the floor equal the scale's nominal duration.
"""

from __future__ import annotations

import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import TypeVar

import bound
from generate import (
    HEADER_BYTES,
    ROW_BYTES,
    SCALES,
    Scale,
    Selection,
    assign_hosts,
    assign_racks,
    sample_zipf,
)
from segments import Segments
from workload import SMALL_REQUEST_BYTES, Holder, Rack, Worker, Workload

LAYOUTS = ("ranges", "tiles", "chunks")
OVERLAPS = ("identical", "nested", "shifted", "edges", "random", "none")
RUN_BYTES_RANGE = (512, 4_000_000)
MIN_IRREGULAR_RUN_BYTES = 16_000
MAX_RUNS_PER_REQUEST = 10_000
MAX_LOAD = 0.5
"""The limit of all requested bytes, as a fraction of those of `hotspot`. It bounds the CPU load."""
SMALL_REQUESTS_PER_HOLDER = 1
MAX_OVERSUBSCRIPTION = 10
CALIBRATION_STEP_COUNT = 12

Link = TypeVar("Link", Holder, Worker, Rack)


def sample_log_uniform(rng: random.Random, low: float, high: float) -> float:
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def list_pieces(rng: random.Random, scale: Scale, layout: str) -> Selection:
    """Split the dataset into the units of placement."""
    if layout == "tiles":
        row_count = (scale.dataset_bytes - HEADER_BYTES) // ROW_BYTES
        band_count, width = scale.holder_count * 2, ROW_BYTES // rng.choice((2, 3, 4))
        first_rows = [row_count * band // band_count for band in range(band_count + 1)]
        return [[0, HEADER_BYTES]] + [
            [HEADER_BYTES + first * ROW_BYTES + column, width, ROW_BYTES, end - first]
            for first, end in itertools.pairwise(first_rows)
            for column in range(0, ROW_BYTES, width)
        ]
    pieces_per_holder, spread = (rng.choice((2, 12)), 2) if layout == "ranges" else (100, 4)
    mean_bytes = scale.dataset_bytes / scale.holder_count / pieces_per_holder
    pieces, offset = [], 0
    while offset < scale.dataset_bytes:
        length = int(sample_log_uniform(rng, mean_bytes / spread, mean_bytes * spread))
        pieces.append([offset, min(length, scale.dataset_bytes - offset)])
        offset += length
    return pieces


def draw_holders(rng: random.Random, scale: Scale, traits: list[str]) -> list[Holder]:
    layout, is_skewed = rng.choice(LAYOUTS), rng.random() < 0.5
    replica_counts = rng.choice(((1,), (2,), (1, 2, 3), (1, 2, 3)))
    holder_count = max(3, rng.choice((scale.holder_count // 2, scale.holder_count)))
    extents: list[Selection] = [[] for _ in range(holder_count)]
    for piece in list_pieces(rng, scale, layout):
        first = sample_zipf(rng, holder_count) if is_skewed else rng.randrange(holder_count)
        others = [index for index in range(holder_count) if index != first]
        for index in (first, *rng.sample(others, rng.choice(replica_counts) - 1)):
            extents[index].append(piece)
    speeds = rng.choice(((1,), (1,), (1, 2.5), (1, 4)))
    traits.append(f"{holder_count} holders with {'skewed ' * is_skewed}{layout}")
    traits.append(f"replicas {replica_counts}, holder links {max(speeds)}:1")
    rates = [int(scale.worker_bytes_per_s * rng.choice(speeds)) for _ in extents]
    return [Holder(f"h{i}", rates[i], rates[i], items) for i, items in enumerate(extents)]


@dataclass(frozen=True)
class Array:
    """The rows that a population reads. A request takes one run from each of its rows."""

    row_starts: list[int] | range
    """One more than there are rows. Irregular rows are compressed chunks, which are read whole."""
    run_bytes: int
    """The mean length of a run. If it equals the length of a row, requests are contiguous."""

    @property
    def row_count(self) -> int:
        return len(self.row_starts) - 1

    def select_rows(self, first: int, count: int, margins: tuple[float, float]) -> Selection:
        """`margins` shortens both ends of each strided run by those fractions of `run_bytes`."""
        starts = self.row_starts
        first = max(0, min(first, self.row_count - count))
        if isinstance(starts, list):  # Every other chunk belongs to another variable.
            rows = range(first, first + count)
            return [[starts[row], (starts[row + 1] - starts[row]) // 2] for row in rows]
        if starts.step == self.run_bytes:
            return [[starts[first], count * starts.step]]
        head, tail = (int(margin * self.run_bytes) // 4 * 4 for margin in margins)
        return [[starts[first] + head, self.run_bytes - head - tail, starts.step, count]]


def draw_array(rng: random.Random, scale: Scale, traits: list[str]) -> Array:
    first, end = HEADER_BYTES, scale.dataset_bytes
    if rng.random() < 0.25:
        traits.append("contiguous")
        return Array(range(first, end, ROW_BYTES), ROW_BYTES)
    low, high = RUN_BYTES_RANGE
    run_bytes = int(sample_log_uniform(rng, low, min(high, scale.request_bytes / 12))) // 4 * 4
    if run_bytes >= MIN_IRREGULAR_RUN_BYTES and rng.random() < 0.5:
        traits.append(f"irregular runs of {run_bytes} B")
        starts = [first]
        while starts[-1] + 4 * run_bytes <= end:
            starts.append(starts[-1] + 2 * int(sample_log_uniform(rng, 0.4, 2) * run_bytes))
        return Array(starts, run_bytes)
    traits.append(f"runs of {run_bytes} B")
    stride = int(run_bytes * sample_log_uniform(rng, 1.25, 5)) // 4 * 4
    return Array(range(first + rng.randrange(stride), end, stride), run_bytes)


def draw_selections(
    rng: random.Random, array: Array, overlap: str, row_counts: list[int]
) -> list[Selection]:
    """Return a selection for each of `row_counts`, whose sum must fit for `edges` and `none`."""
    if overlap in ("edges", "none"):
        halo = rng.uniform(0.05, 0.3) if overlap == "edges" else 0
        steps = [count - int(count * halo) for count in row_counts]
        first_row = rng.randint(0, array.row_count - sum(row_counts))
        firsts = itertools.accumulate(steps, initial=first_row)
        return [array.select_rows(f, n, (0, 0)) for f, n in zip(firsts, row_counts, strict=False)]
    largest = max(row_counts)
    region_count = max(1, round(len(row_counts) / sample_log_uniform(rng, 3, 64)))
    regions = [
        (rng.randrange(array.row_count), rng.choice(row_counts)) for _ in range(region_count)
    ]
    selections = []
    for count in row_counts:
        center, common_count = regions[sample_zipf(rng, region_count)]
        if overlap == "identical":
            selection = array.select_rows(center, common_count, (0, 0))
        elif overlap == "nested":
            margin = 0.1 * (1 - count / largest)
            selection = array.select_rows(center - count // 2, count, (margin, margin))
        elif overlap == "shifted":
            margin = rng.uniform(0, 0.2)
            first = center + rng.randint(-largest, largest) // 2
            selection = array.select_rows(first, count, (margin, 0.2 - margin))
        else:
            piece_count, selection = min(count, rng.randint(2, 8)), []
            for _ in range(piece_count):
                center, _ = regions[sample_zipf(rng, region_count)]
                margins = rng.uniform(0, 0.1), rng.uniform(0, 0.1)
                first = center + rng.randint(-largest, largest)
                selection += array.select_rows(first, count // piece_count, margins)
        selections.append(selection)
    return selections


def draw_population(
    rng: random.Random, scale: Scale, speeds: list[float], max_bytes: float, traits: list[str]
) -> list[Selection]:
    """Return the selections of the first workers of `speeds`, with `max_bytes` at most in all."""
    properties: list[str] = []
    array, overlap = draw_array(rng, scale, properties), rng.choice(OVERLAPS)
    size_distributions: dict[str, Callable[[float], float]] = {
        "equal": lambda _: 1,
        "similar": lambda _: rng.uniform(0.4, 1),
        "heavy-tailed": lambda _: sample_log_uniform(rng, 0.1, 3),
        "link-proportional": lambda speed: speed / max(speeds) ** 0.5,
    }
    size_name = rng.choice(list(size_distributions))
    usual_rows = min(scale.request_bytes / array.run_bytes, MAX_RUNS_PER_REQUEST)
    rows = [usual_rows * size_distributions[size_name](speed) for speed in speeds]
    max_rows = max_bytes / array.run_bytes
    if overlap in ("edges", "none"):
        max_rows = min(max_rows, array.row_count)
    # An excess shortens the requests by up to a factor of three, and then removes workers.
    factor = min(1, max(1 / 3, max_rows / sum(rows)))
    counts = [min(max(1, int(count * factor)), int(max_rows) // 2) for count in rows]
    counts = counts[: sum(total <= max_rows for total in itertools.accumulate(counts))]
    traits.append(f"{len(counts)} workers: {properties[0]}, {size_name} sizes, overlap {overlap}")
    return draw_selections(rng, array, overlap, [min(n, array.row_count) for n in counts])


def draw_workers(rng: random.Random, scale: Scale, traits: list[str]) -> list[Worker]:
    population_count = rng.randint(1, 3)
    worker_count = int(scale.worker_count * rng.uniform(0.4, 1)) // population_count + 1
    max_bytes = MAX_LOAD * scale.worker_count * scale.request_bytes / population_count
    fast_speed, fast_fraction = rng.choice((1, 1, 2.5, 4, 16)), rng.choice((0.05, 0.15, 0.5))
    asymmetries = rng.choice(((1,), (1,), (0.5,), (0.25, 0.5, 1)))
    latest_s, wave_count = scale.nominal_s * rng.uniform(0.2, 0.6), rng.randint(2, 4)
    arrivals: dict[str, Callable[[], float]] = {
        "at once": lambda: 0,
        "in waves": lambda: latest_s * rng.randrange(wave_count) / (wave_count - 1),
        "spread": lambda: rng.uniform(0, latest_s),
    }
    arrival_name = rng.choices(list(arrivals), (2, 1, 1))[0]
    traits.append(f"worker links {fast_speed}:1, uplinks {asymmetries}, arrivals {arrival_name}")
    workers: list[Worker] = []
    for _ in range(population_count):
        speeds = [fast_speed if rng.random() < fast_fraction else 1.0 for _ in range(worker_count)]
        selections = draw_population(rng, scale, speeds, max_bytes, traits)
        for speed, selection in zip(speeds, selections, strict=False):
            rate, start_s = int(scale.worker_bytes_per_s * speed), arrivals[arrival_name]()
            upload = int(rate * rng.choice(asymmetries))
            workers.append(Worker(f"w{len(workers)}", upload, rate, round(start_s, 3), selection))
    return workers


def draw_small_requests(rng: random.Random, scale: Scale, workers: list[Worker]) -> list[Worker]:
    """Half of them read bytes that a worker of `workers` requests. They add little uplink."""
    requests, rate = [], scale.worker_bytes_per_s
    for index in range(scale.holder_count * SMALL_REQUESTS_PER_HOLDER):
        length = int(sample_log_uniform(rng, 1_000, SMALL_REQUEST_BYTES))
        offset = rng.randrange(scale.dataset_bytes)
        if index % 2:
            offset = rng.choice(rng.choice(workers).selection)[0]
        selection = [[min(offset, scale.dataset_bytes - length), length]]
        start_s = round(rng.uniform(0.1, 0.8) * scale.nominal_s, 3)
        requests.append(Worker(f"s{index}", rate // 16, rate, start_s, selection))
    return requests


def scale_link(link: Link, factor: float) -> Link:
    return replace(
        link,
        upload_bytes_per_s=int(link.upload_bytes_per_s * factor),
        download_bytes_per_s=int(link.download_bytes_per_s * factor),
    )


def calibrate_term(
    scale_rates: Callable[[float], Workload],
    compute_term: Callable[[Workload], float],
    factor_range: tuple[float, float],
    target_s: float,
    slack: float,
) -> Workload:
    """Scale by `slack` times the factor at which the term is `target_s`, within `factor_range`."""
    low, high = factor_range[0] / slack, factor_range[1]
    for _ in range(CALIBRATION_STEP_COUNT):
        middle = math.sqrt(low * high)
        low, high = (
            (middle, high) if compute_term(scale_rates(middle)) > target_s else (low, middle)
        )
    return scale_rates(min(high * slack, factor_range[1]))


def scale_workers(workload: Workload, factor: float) -> Workload:
    workers = [w if w.id.startswith("s") else scale_link(w, factor) for w in workload.workers]
    return replace(workload, workers=workers)


def scale_holders(workload: Workload, factor: float) -> Workload:
    return replace(workload, holders=[scale_link(holder, factor) for holder in workload.holders])


def scale_uplinks(workload: Workload, min_rate: int, factor: float) -> Workload:
    def scale_uplink(worker: Worker) -> Worker:
        rate = max(int(worker.upload_bytes_per_s * factor), min_rate)
        return replace(worker, upload_bytes_per_s=min(rate, worker.download_bytes_per_s))

    workers = [w if w.id.startswith("s") else scale_uplink(w) for w in workload.workers]
    return replace(workload, workers=workers)


def scale_racks(workload: Workload, factor: float) -> Workload:
    return replace(workload, racks=[scale_link(rack, factor) for rack in workload.racks])


def calibrate_rates(rng: random.Random, scale: Scale, workload: Workload) -> Workload:
    """Make up to three terms tight. The limits of plausible rates can prevent some of them."""
    demand = bound.count_demand(workload, Segments(workload).count_verified_bytes)
    names = ["download", "first_copy", "upload", "rack"]
    # The last two terms often reach the limits of plausible rates, so they are never the only ones.
    first_name, other_count = rng.choice(names[:2]), rng.randint(0, 2)
    other_names = [name for name in names[: 4 if workload.racks else 3] if name != first_name]
    tight_names = [first_name, *rng.sample(other_names, other_count)]
    slacks = {name: 1.0 if name in tight_names else rng.uniform(1.3, 2.5) for name in names}
    workload = calibrate_term(
        partial(scale_workers, workload),
        lambda w: bound.compute_download_time(w, demand),
        (1 / 8, 16),
        scale.nominal_s,
        slacks["download"],
    )
    workload = calibrate_term(
        partial(scale_holders, workload),
        lambda w: bound.compute_late_first_copy_time(w, demand.first_copies),
        (1 / 4, 32),
        scale.nominal_s,
        slacks["first_copy"],
    )
    workload = calibrate_term(
        partial(scale_uplinks, workload, scale.worker_bytes_per_s // 10),
        lambda w: bound.compute_upload_time(w, demand),
        (1 / 10, 4) if "upload" in tight_names else (1, 4),
        scale.nominal_s,
        slacks["upload"],
    )
    if not workload.racks:
        return workload
    return calibrate_term(
        partial(scale_racks, assign_racks(workload, len(workload.racks), 1)),
        lambda w: max(
            bound.compute_rack_download_time(w, demand),
            bound.compute_late_first_copy_time(w, demand.core_first_copies, w.racks),
        ),
        (1 / MAX_OVERSUBSCRIPTION, 1),
        scale.nominal_s,
        slacks["rack"],
    )


def build_workload(scale_name: str, seed: int) -> Workload:
    scale, traits = SCALES[scale_name], list[str]()
    holder_rng, worker_rng, rate_rng = (random.Random(f"family-{i}-{seed}") for i in range(3))
    holders = draw_holders(holder_rng, scale, traits)
    workers = draw_workers(worker_rng, scale, traits)
    workers += draw_small_requests(worker_rng, scale, workers)
    workload = Workload(f"family-{scale_name}", seed, scale.dataset_bytes, holders, workers, [])
    if scale.tasks_per_host > 1 and rate_rng.random() < 0.5:
        workload = replace(workload, workers=rate_rng.sample(workers, len(workers)))
        traits.append("populations share hosts")
    workload = assign_hosts(workload, scale)
    if rate_rng.random() < 0.35:
        workload = assign_racks(workload, rate_rng.choice((2, 4, 8)), 1)
        traits.append(f"{len(workload.racks)} racks")
    return replace(calibrate_rates(rate_rng, scale, workload), description="; ".join(traits))

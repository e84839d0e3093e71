"""A family in which several jobs select from one pool of scattered patches, as training jobs do."""

from __future__ import annotations

import random
from dataclasses import replace

from family import sample_log_uniform
from generate import (
    HEADER_BYTES,
    ROW_BYTES,
    SCALES,
    VALUE_BYTES,
    Scale,
    Selection,
    assign_hosts,
    build_holders,
    sample_zipf,
)
from workload import Worker, Workload

PATCH_BYTES_RANGE = (3_000, 300_000)
MAX_PATCH_COUNT = 3_000
MIN_BOX_BYTES = 30_000
MAX_PATCH_ROW_COUNT = 64


def draw_patch(rng: random.Random, scale: Scale, byte_count: int, is_box: bool) -> list[int]:
    """Return a contiguous range of `byte_count` bytes, or a box of about that size in one level."""
    if not is_box:
        return [rng.randrange(scale.dataset_bytes - byte_count), byte_count]
    row_count = min(MAX_PATCH_ROW_COUNT, scale.row_count)
    length = min(byte_count // row_count, ROW_BYTES // 2) // VALUE_BYTES * VALUE_BYTES
    offset = HEADER_BYTES + rng.randrange(scale.field_count * scale.depth_count) * scale.level_bytes
    offset += rng.randint(0, scale.row_count - row_count) * ROW_BYTES
    offset += rng.randrange((ROW_BYTES - length) // VALUE_BYTES) * VALUE_BYTES
    return [offset, length, ROW_BYTES, row_count]


def select_patches(rng: random.Random, pool: Selection, count: int, is_skewed: bool) -> Selection:
    indexes = set[int]()
    while len(indexes) < count:
        indexes.add(sample_zipf(rng, len(pool)) if is_skewed else rng.randrange(len(pool)))
    return sorted(pool[index] for index in indexes)


def build_workload(scale_name: str, seed: int) -> Workload:
    rng, scale = random.Random(f"patches-{seed}"), SCALES[scale_name]
    holder_rate = int(scale.worker_bytes_per_s * sample_log_uniform(rng, 0.6, 2.5))
    holders = [replace(it, upload_bytes_per_s=holder_rate) for it in build_holders(rng, scale)]
    patch_bytes = int(sample_log_uniform(rng, *PATCH_BYTES_RANGE))
    is_box, is_skewed, is_staggered, is_identical = (rng.random() < 0.5 for _ in range(4))
    is_box &= patch_bytes > MIN_BOX_BYTES
    job_count, pool_factor = rng.randint(3, 6), sample_log_uniform(rng, 1.5, 16)
    max_patch_count = min(scale.request_bytes // patch_bytes, MAX_PATCH_COUNT)
    pool = [
        draw_patch(rng, scale, int(patch_bytes * rng.uniform(0.5, 1.5)), is_box)
        for _ in range(int(max_patch_count * pool_factor))
    ]
    rate, workers = scale.worker_bytes_per_s, list[Worker]()
    for job_index in range(job_count):
        start_s = round(rng.uniform(0, 0.6 * scale.nominal_s), 3) * (is_staggered and job_index > 0)
        mean_count = max_patch_count * rng.uniform(0.3, 0.8)
        selection: Selection = []
        for _ in range(scale.worker_count // job_count):
            if not (is_identical and selection):
                patch_count = max(1, int(mean_count * rng.uniform(0.75, 1.25)))
                selection = select_patches(rng, pool, patch_count, is_skewed)
            job = f"job-{job_index}"
            workers.append(Worker(f"w{len(workers)}", rate, rate, start_s, selection, job=job))
    description = (
        f"{job_count} {'staggered ' * is_staggered}jobs select up to {max_patch_count} of"
        f" {len(pool)} {'boxes' if is_box else 'ranges'} of {patch_bytes} B"
        f" {'by Zipf popularity' if is_skewed else 'uniformly'}"
        f" for each {'job' if is_identical else 'worker'}; holders send {holder_rate} B/s"
    )
    name = f"patches-{scale_name}"
    workload = Workload(name, seed, scale.dataset_bytes, holders, workers, [], [], description)
    return assign_hosts(workload, scale)

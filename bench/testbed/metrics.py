"""The figures that compare a real or modelled run with the lower bounds of its workload."""

from __future__ import annotations

from typing import Any

from bound import Bound
from workload import SMALL_REQUEST_BYTES, Workload, count_bytes, expand_selection

Metrics = dict[str, Any]

TIGHT_FRACTION = 0.9
"""A term is tight if it has this fraction of the floor."""


def list_tight_terms(floor: Bound) -> list[str]:
    names = ("download", "first_copy", "upload", "rack_download", "rack_first_copy")
    return [n for n in names if getattr(floor, f"{n}_s") >= TIGHT_FRACTION * floor.bound_s]


def list_small_waits(workload: Workload, completion_s: dict[str, float]) -> list[float]:
    """Return the waits of the completed requests of at most SMALL_REQUEST_BYTES."""
    return sorted(
        round(completion_s[worker.id] - worker.start_s, 3)
        for worker in workload.workers
        if worker.id in completion_s and worker.selection[0][1] <= SMALL_REQUEST_BYTES
        if count_bytes(expand_selection(worker.selection)) <= SMALL_REQUEST_BYTES
    )


def compare_with_bounds(run: Metrics, bound: Bound, floor: Bound, class_bound_s: float) -> Metrics:
    """`run` has `makespan_s`, and the bytes that holders sent and workers and racks received."""
    makespan_s, remote_bytes = run["makespan_s"], bound.rack_remote_bytes
    return {
        "makespan_s": makespan_s,
        "bound_s": bound.bound_s,
        "floor_s": floor.bound_s,
        "ratio": makespan_s and makespan_s / bound.bound_s,
        "floor_ratio": makespan_s and makespan_s / floor.bound_s,
        "class_bound_s": class_bound_s,
        "class_ratio": makespan_s and makespan_s / class_bound_s,
        "tight_terms": list_tight_terms(floor),
        "requested_bytes": bound.requested_bytes,
        "unique_bytes": bound.unique_bytes,
        "received_over_requested": run["worker_received_bytes"] / bound.requested_bytes,
        "received_over_floor": run["worker_received_bytes"] / floor.requested_bytes,
        "holder_sent_over_floor": run["holder_sent_bytes"] / floor.unique_bytes,
        "rack_copy_ratio": run["rack_received_bytes"] / remote_bytes if remote_bytes else None,
    }

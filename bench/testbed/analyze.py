#!/usr/bin/env python3
"""Print figures about hot holders, memory and stalls from the directory of one compare.py run."""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import itertools
import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from workload import Ranges, Workload, expand_selection, load_workload, merge_ranges

HOT_HOLDERS = ("h0", "h1")


def is_covered(ranges: Ranges, cover: Ranges) -> bool:
    indexes = np.searchsorted(cover[:, 0], ranges[:, 0], side="right") - 1
    return bool(np.all((indexes >= 0) & (ranges[:, 1] <= cover[indexes, 1])))


def list_workers_with_sources(workload: Workload) -> list[str]:
    """Return the workers that no fault targets, and whose bytes are all on untargeted holders."""
    targets = {fault.target for fault in workload.faults}
    extents = [expand_selection(h.extents) for h in workload.holders if h.id not in targets]
    available = merge_ranges(np.concatenate(extents))
    return [
        worker.id
        for worker in workload.workers
        if worker.id not in targets and is_covered(expand_selection(worker.selection), available)
    ]


def find_longest_stall(
    progress_s: list[float], completion_s: float, start_s: float, end_s: float
) -> float:
    """Return the longest time without progress, after the first, that overlaps [start_s, end_s]."""
    times_s = [*(time_s for time_s in progress_s if time_s < completion_s), completion_s]
    intervals = itertools.pairwise(times_s)
    return max((b - a for a, b in intervals if b > start_s and a < end_s), default=0.0)


def summarize_values(values: Sequence[float]) -> dict[str, float]:
    percentiles = {"p50": 50, "p90": 90, "p99": 99, "max": 100} if values else {}
    return {name: round(float(np.percentile(values, p)), 2) for name, p in percentiles.items()}


def analyze_run(directory: Path, start_s: float, end_s: float) -> dict[str, Any]:
    workload = load_workload(directory / "workload.json")
    result, hosts, progress_s, completion_s = (
        json.loads((directory / f"{name}.json").read_text())
        for name in ("result", "hosts", "progress_s", "completion_s")
    )
    private_bytes = [hosts[worker.id]["private_bytes"] for worker in workload.workers]
    stalls_s = [
        find_longest_stall(progress_s[host], end, start_s, end_s)
        for host in list_workers_with_sources(workload)
        if host in progress_s and (end := completion_s.get(host, result["elapsed_s"])) > start_s
    ]
    service_bytes = result["service_sent_bytes"] + result["service_received_bytes"]
    return {
        "hot_holder_sent_bytes": sum(hosts[host]["sent_bytes"] for host in HOT_HOLDERS),
        "service_traffic_over_requested": round(service_bytes / result["requested_bytes"], 4),
        "worker_private_mb": summarize_values([size / 1e6 for size in private_bytes if size]),
        "stall_worker_count": len(stalls_s),
        "longest_stall_s": summarize_values(stalls_s),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--interval",
        nargs=2,
        type=float,
        default=(0, float("inf")),
        metavar=("START_S", "END_S"),
        help="count only the stalls that overlap this interval of the run",
    )
    arguments = parser.parse_args()
    print(json.dumps(analyze_run(arguments.directory, *arguments.interval)))


if __name__ == "__main__":
    main()

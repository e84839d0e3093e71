#!/usr/bin/env python3
"""Print tables from the files that `compare.py --results` has written."""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from metrics import Metrics

WORST_RUN_COUNT = 5
REGRESSION_FACTOR = 1.05


def compute_percentile(values: Iterable[float], percent: float) -> float | None:
    """Use the nearest rank, so that an infinite value does not affect lower percentiles."""
    ordered = sorted(values)
    return ordered[max(math.ceil(len(ordered) * percent / 100) - 1, 0)] if ordered else None


def format_percentiles(values: Sequence[float], *percents: float) -> str:
    return " / ".join(f"{compute_percentile(values, p):.2f}" for p in percents) if values else "-"


def get_floor_ratio(run: Metrics) -> float:
    """A failed run counts as infinitely slow."""
    return run.get("floor_ratio") or math.inf


def get_class_ratio(run: Metrics) -> float:
    return run.get("class_ratio") or get_floor_ratio(run)


def list_values(runs: Iterable[Metrics], key: str) -> list[float]:
    return [run[key] for run in runs if run.get(key) is not None]


def summarize_runs(runs: list[Metrics]) -> dict[str, str]:
    holder_bound = [run for run in runs if "first_copy" in run.get("tight_terms", ())]
    small_waits = [wait for run in runs for wait in run.get("small_waits_s", ())]
    worst = sorted(runs, key=get_class_ratio, reverse=True)[:WORST_RUN_COUNT]
    return {
        "runs": str(len(runs)),
        "over floor: p50 / p90 / max": format_percentiles(
            [get_floor_ratio(run) for run in runs], 50, 90, 100
        ),
        "over class bound": format_percentiles(list(map(get_class_ratio, runs)), 50, 90, 100),
        "over bound": format_percentiles(list_values(runs, "ratio"), 50),
        "holder bytes where tight: p50 / max": format_percentiles(
            list_values(holder_bound, "holder_sent_over_floor"), 50, 100
        ),
        "link copies": format_percentiles(list_values(runs, "received_over_floor"), 50),
        "rack copies": format_percentiles(list_values(runs, "rack_copy_ratio"), 50),
        "small wait: p50 / p99": format_percentiles(small_waits, 50, 99),
        "mean wait": format_percentiles(list_values(runs, "mean_wait_s"), 50),
        "CPU": format_percentiles(list_values(runs, "mean_cpu_utilization"), 50),
        "worst seeds": ", ".join(f"{run['seed']}: {get_class_ratio(run):.2f}" for run in worst),
    }


def print_rows(rows: list[dict[str, str]]) -> None:
    for cells in (rows[0].keys(), ["---"] * len(rows[0]), *(row.values() for row in rows)):
        print(f"| {' | '.join(cells)} |")


def print_comparison(runs: list[Metrics], system: str) -> None:
    """Compare the median run of `system` with those of the other systems on each workload."""
    ratios: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for run in runs:
        ratios[f"{run['workload']}:{run['seed']}"][run["system"]].append(get_floor_ratio(run))
    differences, regressions = [], []
    for name, by_system in ratios.items():
        medians = {key: compute_percentile(values, 50) or 0 for key, values in by_system.items()}
        if (own := medians.pop(system, None)) and medians:
            best = min(medians.values())
            differences.append(abs(own - best))
            if own > best * REGRESSION_FACTOR:
                regressions.append(f"{name} {own:.2f} against {best:.2f}")
    print(
        f"\n{system} against the best other system on {len(differences)} workloads: absolute "
        f"difference p50 / p90 / max {format_percentiles(differences, 50, 90, 100)}; "
        f"over 5% slower on {len(regressions)}: {', '.join(regressions)}"
    )


def print_summary(runs: list[Metrics], lists_runs: bool = False) -> None:
    """Columns without a stated percentile are medians."""
    groups: dict[tuple[str, str], list[Metrics]] = defaultdict(list)
    for run in sorted(runs, key=lambda run: run["seed"]) if lists_runs else runs:
        name = f"{run['workload']}:{run['seed']}" if lists_runs else run["workload"]
        groups[name, run["system"]].append(run)
    print_rows([{"workload": w, "system": s, **summarize_runs(r)} for (w, s), r in groups.items()])
    if len({run["system"] for run in runs}) > 1:
        print_comparison(runs, runs[0]["system"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("results", nargs="+", type=Path)
    add("--systems", nargs="+", help="only these; the first is compared with the others")
    add("--each-seed", action="store_true", help="print one row for each seed")
    arguments = parser.parse_args()
    runs = [json.loads(line) for p in arguments.results for line in p.read_text().splitlines()]
    if arguments.systems:
        runs = [run for system in arguments.systems for run in runs if run["system"] == system]
    if not runs:
        parser.error("the files have no run of the selected systems")
    print_summary(runs, arguments.each_seed)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Print the course of a trial of `machine.py` over time, as Markdown."""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
from pathlib import Path
from statistics import mean, median
from typing import Any

from breakdown import Record, format_percentiles, load_records
from usage import CPU_STATES

COLUMNS = (
    "From, s",
    "A host receives, MB/s: p10 / p50 / p90",
    "A host sends, MB/s: mean",
    "Hosts idle",
    "Running tasks of a host",
    "A holder sends, MB/s: p10 / p50 / max",
    "Holders idle",
    "A scheduler's busiest thread",
    "Small reads, s: p50 / p99",
)


def compute_idle_share(samples: list[list[Any]]) -> float:
    idle_ticks = sum(sample[1][CPU_STATES.index("idle")] for sample in samples)
    return float(idle_ticks / max(sum(sum(sample[1]) for sample in samples), 1))


def describe_interval(machines: list[Record], start_s: int, end_s: int) -> list[str] | None:
    samples: dict[str, list[list[list[Any]]]] = {}
    for machine in machines:
        if selected := [s for s in machine["samples"] if start_s < s[0] - 0.5 <= end_s]:
            samples.setdefault(machine["role"], []).append(selected)
    if not {"host", "holder", "scheduler"} <= samples.keys():
        return None

    def list_rates(role: str, direction: int) -> list[float]:
        return [mean(sample[2][direction] for sample in own) for own in samples[role]]

    reads_s = [
        s for m in machines for time_s, s, _ in m["small_reads"] if start_s <= time_s < end_s
    ]
    return [
        str(start_s),
        format_percentiles(list_rates("host", 0), 10, 50, 90, precision=0),
        f"{mean(list_rates('host', 1)):.0f}",
        f"{mean(map(compute_idle_share, samples['host'])):.0%}",
        f"{median(sum(own[-1][3]) for own in samples['host']):.0f}",
        format_percentiles(list_rates("holder", 1), 10, 50, 100, precision=0),
        f"{mean(map(compute_idle_share, samples['holder'])):.0%}",
        f"{max(mean(sample[5] for sample in own) for own in samples['scheduler']):.0f}%",
        format_percentiles(reads_s, 50, 99),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="each machine's records")
    parser.add_argument("--label", required=True)
    parser.add_argument("--interval-s", type=int, default=4)
    arguments = parser.parse_args()
    machines, start_s = load_records(arguments.directories, arguments.label), 0
    print(f"| {' | '.join(COLUMNS)} |\n|{'---|' * len(COLUMNS)}")
    while row := describe_interval(machines, start_s, start_s + arguments.interval_s):
        print(f"| {' | '.join(row)} |")
        start_s += arguments.interval_s


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Write the figures of results.csv into the marked tables of the documents, and draw their plot."""

from __future__ import annotations

import csv
import re
from pathlib import Path
from statistics import median

from matplotlib.figure import Figure

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
RESULTS_PATH = ROOT_DIRECTORY / "bench" / "results.csv"
DOCUMENTS = ("README.md", "docs/performance.md")
TABLE_PATTERN = re.compile(r"(<!-- bench/report\.py: ([\w-]+) -->\n)(?:\n(?:\|.*\n)+)?")
# The systems of results.csv that have another name in the documents.
SYSTEM_LABELS = {
    "reference": "d4e35c2",
    "first": "15bd44c",
    "xrootd": "XRootD",
    "standalone": "No agent",
    "local": "Local copy",
}
ROW_LABELS = {
    "dense:4:tmpfs:4": "4 GiB to tmpfs",
    "dense:4:disk:4": "4 GiB to ext4",
    "dense:4:memory:16": "4 GiB into memory, on 16 cores",
    "1GiB:1:memory:4": "1 GiB from one holder, into memory",
    "1GiB:1:pipe:4": "1 GiB from one holder, into a pipe",
    "runs5800:4:tmpfs:4": "1.7 GB in runs of 5,800 bytes",
    "runs640:4:tmpfs:4": "1 GB in runs of 640 bytes",
    "fanout8:1:tmpfs:8": "8 workers that relay 1 GiB, on 8 cores",
    "files:1:tmpfs:4": "50,000 files of 4 kB",
    "1kB:4:tmpfs:4": "1 kB",
    "4096": "4 KiB",
    "1048576": "1 MiB",
    "16777216": "16 MiB",
    "134217728": "128 MiB",
    "acknowledged": "All requests are acknowledged, s (target: 10)",
    "first-assignment": "From then until the first source, p99, s (2)",
    "small-request": "A small request has its source, p99, s (1)",
    "new-source": "New sources after the machines fail, p99, s (0.3)",
    "election": "From the leader's death to the next leader, s",
    "replanned": "From then until a download has a source, p99, s (2)",
    "median-load": "Load of the leader's thread, median, % (60)",
    "peak-load": "The same in the busiest 5 s, % (60)",
    "memory": "Peak memory of the leader, MB",
    "makespan": "Makespan over the time of the busiest link",
}
PLOTTED_SYSTEMS = ("cep", "first", "libtorrent", "nginx")
BAR_WIDTH = 0.21

Key = tuple[str, str, str]
"""A metric, a row and a system."""
Results = dict[Key, list[float]]
Columns = dict[str, tuple[str, str]]
"""The metric and the system of each heading."""


def list_columns(metric: str, *systems: str, prefix: str = "") -> Columns:
    return {prefix + SYSTEM_LABELS.get(it, it): (metric, it) for it in ("cep", *systems)}


ONE_HOST_CONTROLS = ("standalone", "reference", "nginx", "local")
TABLES: dict[str, tuple[str, Columns]] = {
    "headline": ("Workload", list_columns("small-ratio", "libtorrent", "nginx")),
    "ratio": ("Workload", list_columns("small-ratio", "reference", "first", "libtorrent", "nginx")),
    "cost": (
        "Workload",
        {"Makespan over the floor": ("small-floor", "cep")}
        | list_columns("small-wait", "reference", prefix="Mean wait, s: ")
        | list_columns("small-cpu", "reference", prefix="CPU s/GB: "),
    ),
    "hosts": (
        "Workload",
        list_columns("hosts-floor", "reference", "xrootd")
        | list_columns("hosts-copies", "reference", prefix="Copies: "),
    ),
    "one-host-time": ("Seconds", list_columns("makespan_s", *ONE_HOST_CONTROLS)),
    "one-host-cpu": ("CPU s/GB", list_columns("cpu_s_per_gb", *ONE_HOST_CONTROLS)),
    "control": (
        "Figure",
        {"With agents": ("control", "agents"), "Without": ("control", "no-agents")},
    ),
    "get": (
        "Request",
        list_columns("get-ms", "reference", prefix="ms: ")
        | {"ms: control": ("get-ms", "other")}
        | list_columns("worker-cpu", "reference", prefix="CPU s/GB: "),
    ),
    "read": ("Read", list_columns("read-ms", "reference") | {"HTTP": ("read-ms", "other")}),
}


def load_results(path: Path) -> Results:
    with path.open(newline="") as file:
        return {
            (metric, row, system): [float(value) for value in values]
            for metric, row, system, *values in csv.reader(file)
        }


def save_results(results: Results, path: Path) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(
            [*key, *(f"{value:.4g}" for value in values)] for key, values in results.items()
        )


def format_values(values: list[float]) -> str:
    """Return the median of `values`, with their range."""
    if not values:
        return ""
    precision = 2 - sum(median(values) >= limit for limit in (10, 100))
    middle, low, high = (f"{function(values):,.{precision}f}" for function in (median, min, max))
    return (f"{middle} ({low}-{high})" if low != high else middle).replace("inf", "timeout")


def format_table(results: Results, name: str) -> str:
    first_heading, columns = TABLES[name]
    rows = [row for metric, row, system in results if (metric, system) in columns.values()]
    if not rows:
        return ""
    measured = {(metric, system) for metric, _, system in results}
    columns = {heading: column for heading, column in columns.items() if column in measured}
    lines = [[first_heading, *columns], ["---"] * (len(columns) + 1)]
    for row in dict.fromkeys(rows):
        series = (results.get((metric, row, system), []) for metric, system in columns.values())
        lines.append([ROW_LABELS.get(row, row), *map(format_values, series)])
    return "\n" + "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def draw_ratios(results: Results) -> Figure:
    figure = Figure(figsize=(10, 4), layout="constrained")
    axes = figure.subplots()
    workloads = list(dict.fromkeys(row for metric, row, _ in results if metric == "small-ratio"))
    for system_index, system in enumerate(PLOTTED_SYSTEMS):
        label = SYSTEM_LABELS.get(system, system)
        offset = (system_index - (len(PLOTTED_SYSTEMS) - 1) / 2) * BAR_WIDTH
        ratios = {
            index + offset: median(values)
            for index, workload in enumerate(workloads)
            if (values := results.get(("small-ratio", workload, system)))
        }
        bars = axes.bar(list(ratios), list(ratios.values()), BAR_WIDTH, label=label)
        axes.bar_label(bars, fmt="%.2f", fontsize=7)
    axes.axhline(1, color="black", linewidth=0.8)
    axes.set(yscale="log", ylim=(0.9, 50), ylabel="Makespan / lower bound (lower is better)")
    axes.set_xticks(range(len(workloads)), workloads)
    ticks = (1, 2, 5, 10, 20, 40)
    axes.set_yticks(ticks, [str(tick) for tick in ticks])
    axes.minorticks_off()
    axes.legend()
    return figure


def write_documents(results: Results) -> None:
    for name in DOCUMENTS:
        path = ROOT_DIRECTORY / name
        text = TABLE_PATTERN.sub(lambda x: x[1] + format_table(results, x[2]), path.read_text())
        path.write_text(text)
    draw_ratios(results).savefig(ROOT_DIRECTORY / "docs" / "images" / "schedule.png", dpi=110)


if __name__ == "__main__":
    write_documents(load_results(RESULTS_PATH))

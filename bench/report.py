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
REFERENCE_COMMIT = "76973b8"
TABLE_PATTERN = re.compile(r"(<!-- bench/report\.py: (\w+) -->\n)(?:\n(?:\|.*\n)+)?")
SYSTEMS = {
    "cep": "cep",
    REFERENCE_COMMIT: "reference",
    "libtorrent": "libtorrent",
    "nginx": "nginx",
}
BAR_WIDTH = 0.21

Key = tuple[str, str, str]
"""A metric, a row and a system."""
Results = dict[Key, list[float]]
Columns = dict[str, tuple[str, str]]
"""The metric and the system of each heading."""


def list_columns(metric: str, *headings: str) -> Columns:
    return {heading: (metric, SYSTEMS.get(heading, "other")) for heading in ("cep", *headings)}


TABLES: dict[str, tuple[str, Columns]] = {
    "headline": ("Workload", list_columns("ratio", "libtorrent", "nginx")),
    "ratio": (
        "Workload",
        list_columns("ratio", *SYSTEMS) | {"cep over the floor": ("floor_ratio", "cep")},
    ),
    "cost": (
        "Workload",
        {
            "Mean wait, s": ("wait", "cep"),
            f"Wait of {REFERENCE_COMMIT}": ("wait", "reference"),
            "CPU seconds per GB": ("cpu", "cep"),
            f"CPU of {REFERENCE_COMMIT}": ("cpu", "reference"),
        },
    ),
    "testbed": ("Figure", list_columns("testbed", REFERENCE_COMMIT, "libtorrent")),
    "get": ("Request", list_columns("get", REFERENCE_COMMIT, "curl or tar")),
    "read": ("Read", list_columns("read", REFERENCE_COMMIT, "HTTP")),
}


def load_results() -> Results:
    with RESULTS_PATH.open(newline="") as file:
        return {
            (metric, row, system): [float(value) for value in values]
            for metric, row, system, *values in csv.reader(file)
        }


def save_results(results: Results) -> None:
    with RESULTS_PATH.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(
            [*key, *(f"{value:.4g}" for value in values)] for key, values in results.items()
        )


def format_values(values: list[float], has_range: bool) -> str:
    """Return the median of `values`, optionally with their range."""
    if not values:
        return ""
    precision = 2 - sum(median(values) >= limit for limit in (10, 100))
    middle, low, high = (f"{function(values):,.{precision}f}" for function in (median, min, max))
    return f"{middle} ({low}-{high})" if has_range and low != high else middle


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
        lines.append([row, *(format_values(x, has_range=name != "headline") for x in series)])
    return "\n" + "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def draw_ratios(results: Results) -> Figure:
    figure = Figure(figsize=(10, 4), layout="constrained")
    axes = figure.subplots()
    workloads = list(dict.fromkeys(row for metric, row, _ in results if metric == "ratio"))
    for system_index, (label, system) in enumerate(SYSTEMS.items()):
        offset = (system_index - (len(SYSTEMS) - 1) / 2) * BAR_WIDTH
        ratios = {
            index + offset: median(values)
            for index, workload in enumerate(workloads)
            if (values := results.get(("ratio", workload, system)))
        }
        bars = axes.bar(list(ratios), list(ratios.values()), BAR_WIDTH, label=label)
        axes.bar_label(bars, fmt="%.2f", fontsize=7)
    axes.axhline(1, color="black", linewidth=0.8)
    axes.set(yscale="log", ylim=(0.9, 50), ylabel="Makespan / lower bound")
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
    write_documents(load_results())

#!/usr/bin/env python3
"""Draw the plots in docs/images from the runs in bench/results. Requires matplotlib."""

from __future__ import annotations

import json
import statistics
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

RESULTS_DIRECTORY = Path(__file__).parent / "results"
IMAGE_DIRECTORY = Path(__file__).parent.parent / "docs" / "images"
SYSTEMS = ("cep", "baseline", "libtorrent", "nginx")
BAR_WIDTH = 0.21

Run = dict[str, Any]


def read_runs(file_name: str) -> list[Run]:
    lines = (RESULTS_DIRECTORY / file_name).read_text().splitlines()
    return [json.loads(line) for line in lines]


def filter_runs(runs: list[Run], **fields: object) -> list[Run]:
    return [run for run in runs if fields.items() <= run.items()]


def compute_median_ratio(runs: list[Run]) -> float:
    return statistics.median(float(run["ratio"]) for run in runs)


def draw_schedule(axes: Axes, runs: list[Run]) -> None:
    workloads = sorted({run["workload"] for run in runs})
    for system_index, system in enumerate(SYSTEMS):
        offset = (system_index - (len(SYSTEMS) - 1) / 2) * BAR_WIDTH
        ratios = [
            compute_median_ratio(filter_runs(runs, system=system, workload=workload))
            for workload in workloads
        ]
        positions = [index + offset for index in range(len(workloads))]
        bars = axes.bar(positions, ratios, BAR_WIDTH, label=system)
        axes.bar_label(bars, fmt="%.2f", fontsize=7)
    axes.set(yscale="log", ylim=(0.9, 50), title="16 holders, 192 workers")
    axes.set_xticks(range(len(workloads)), workloads)
    ticks = (1, 2, 5, 10, 20, 40)
    axes.set_yticks(ticks, [str(tick) for tick in ticks])


def draw_scaling(axes: Axes, runs: list[Run]) -> None:
    colors = {"mixed": "C0", "hotspot": "C1"}
    for workload, color in colors.items():
        for environment, style in (("one machine", "o--"), ("real machines", "s-")):
            series = filter_runs(runs, workload=workload, environment=environment)
            counts = sorted({run["worker_count"] for run in series})
            ratios = [compute_median_ratio(filter_runs(series, worker_count=n)) for n in counts]
            axes.plot(counts, ratios, style, color=color, label=f"{workload}, {environment}")
    axes.set(xscale="log", xlabel="Workers", title="Commits and link rates differ between points")
    ticks = sorted({run["worker_count"] for run in runs if run["workload"] in colors})
    axes.set_xticks(ticks, [f"{tick:,}" for tick in ticks])


def main() -> None:
    schedule_runs = filter_runs(read_runs("schedule.jsonl"), delay_ms=0)
    scaling_runs = [*read_runs("scaling.jsonl"), *filter_runs(schedule_runs, system="cep")]
    plots = (("schedule", draw_schedule, schedule_runs), ("scaling", draw_scaling, scaling_runs))
    for name, draw_plot, runs in plots:
        figure = Figure(figsize=(10, 4.5), layout="constrained")
        axes = figure.subplots()
        draw_plot(axes, runs)
        axes.axhline(1, color="black", linewidth=0.8, label="lower bound")
        axes.set_ylabel("Makespan / lower bound")
        axes.minorticks_off()
        axes.legend()
        figure.savefig(IMAGE_DIRECTORY / f"{name}.png", dpi=110)


if __name__ == "__main__":
    main()

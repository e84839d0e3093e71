#!/usr/bin/env python3
"""Run workloads and seeds on several systems alternately, and print a table of medians.

Arguments after `--` are passed to run.py. Exits with 1 if any run fails.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import itertools
import json
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

from generate import SCALES
from generate_extended import KINDS, SMALL_REQUEST_BYTES, build_workload
from workload import Workload, count_bytes, expand_selection, format_workload

# The adapter options of particular workloads, by (adapter, workload kind). See README.md.
ADAPTER_OPTIONS = {
    ("bittorrent", "hotspot"): [
        "piece_bytes=131072",
        "holder.unchoke_slots_limit=-1",
        "peer_count=16",
    ],
    ("bittorrent", "weak-uplink"): ["peer_timeout=120"],
}
MEDIAN_COLUMNS = (
    "ratio",
    "makespan_s",
    "mean_wait_s",
    "p99_wait_s",
    "small_p99_wait_s",
    "received_over_requested",
    "worker_sent_fraction",
    "mean_cpu_utilization",
)

Result = dict[str, Any]


def build_adapter_arguments(system: str, kind: str) -> list[str]:
    """Translate `ADAPTER` or `ADAPTER:KEY=VALUE,...` to arguments of run.py."""
    adapter, _, option_list = system.partition(":")
    options = [*ADAPTER_OPTIONS.get((adapter, kind), []), *filter(None, option_list.split(","))]
    return ["--adapter", adapter, *(f"--option={option}" for option in options)]


def compute_small_request_wait(workload: Workload, completion_s: dict[str, float]) -> float | None:
    """Return the p99 wait of the completed requests of at most SMALL_REQUEST_BYTES."""
    waits = [
        completion_s[worker.id] - worker.start_s
        for worker in workload.workers
        if worker.id in completion_s
        and count_bytes(expand_selection(worker.selection)) <= SMALL_REQUEST_BYTES
    ]
    return round(float(np.percentile(waits, 99)), 3) if waits else None


def run_workload(workload: Workload, run_arguments: list[str], directory: Path) -> Result:
    """Return the metrics of run.py, or an empty result if it printed none."""
    directory.mkdir(parents=True, exist_ok=True)
    workload_path = directory / "workload.json"
    workload_path.write_text(format_workload(workload))
    script = Path(__file__).with_name("run.py")
    command = [sys.executable, str(script), str(workload_path), f"--output-directory={directory}"]
    output = subprocess.run([*command, *run_arguments], stdout=subprocess.PIPE, text=True).stdout
    if not output:
        return {}
    result: Result = json.loads(output)
    completion_s = json.loads((directory / "completion_s.json").read_text())
    unscaled_s = {host: time_s / result["slowdown"] for host, time_s in completion_s.items()}
    result["small_p99_wait_s"] = compute_small_request_wait(workload, unscaled_s)
    sent_bytes = result["worker_sent_bytes"] + result["holder_sent_bytes"]
    result["worker_sent_fraction"] = round(result["worker_sent_bytes"] / max(sent_bytes, 1), 3)
    return result


def format_median(results: list[Result], column: str) -> str:
    values = [result[column] for result in results if result.get(column) is not None]
    return f"{statistics.median(values):.2f}" if values else "-"


def print_table(results: dict[tuple[str, str], list[Result]]) -> None:
    header = ["workload", "system", *MEDIAN_COLUMNS, "all ratios"]
    rows = [header, ["---"] * len(header)]
    for (kind, system), runs in results.items():
        medians = [format_median(runs, column) for column in MEDIAN_COLUMNS]
        ratios = ", ".join(f"{run['ratio']:.2f}" if run.get("ratio") else "failed" for run in runs)
        rows.append([kind, system, *medians, ratios])
    for row in rows:
        print(f"| {' | '.join(row)} |")


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    """Return this script's arguments and those for run.py."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kinds", nargs="+", choices=KINDS, metavar="WORKLOAD", help=", ".join(KINDS))
    add("--systems", nargs="+", default=["cep"], help="ADAPTER or ADAPTER:KEY=VALUE,...")
    add("--seeds", nargs="+", type=int, default=[1])
    add("--scale", choices=SCALES, default="small")
    add("--results", type=Path, help="a file to which each run appends one JSON line")
    add("--output-directory", type=Path, help="keeps the workload and the logs of each run")
    separator_index = [*sys.argv, "--"].index("--")
    return parser.parse_args(sys.argv[1:separator_index]), sys.argv[separator_index + 1 :]


def main() -> int:
    arguments, run_arguments = parse_arguments()
    results: dict[tuple[str, str], list[Result]] = defaultdict(list)
    runs = itertools.product(arguments.kinds, arguments.seeds, enumerate(arguments.systems))
    for kind, seed, (system_index, system) in runs:
        with TemporaryDirectory(prefix="compare-") as temporary_directory:
            directory = arguments.output_directory or Path(temporary_directory)
            result = run_workload(
                build_workload(kind, arguments.scale, seed),
                [*build_adapter_arguments(system, kind), *run_arguments],
                directory / f"{kind}-{seed}-{system_index}",
            )
        results[kind, system].append(result)
        print(f"{kind} seed={seed} {system}: ratio={result.get('ratio')}", file=sys.stderr)
        if arguments.results:
            with arguments.results.open("a") as file:
                print(json.dumps({"system": system, "seed": seed, **result}), file=file)
    print_table(results)
    return 0 if all(run.get("ratio") for runs in results.values() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())

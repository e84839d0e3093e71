#!/usr/bin/env python3
"""Run the standard benchmarks with default settings, and write their figures into the documents.

Needs root, 32 idle cores and the set-up in README.md. The figures of each section replace those
in results.csv. A failed run or an incorrect output ends the suite.
"""

from __future__ import annotations

import argparse
import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from report import ROOT_DIRECTORY, Key, Results, load_results, save_results, write_documents

BINARY = ROOT_DIRECTORY / "target" / "release" / "cep"
WORKLOADS = ("mixed", "basins", "hotspot", "disjoint", "weak-uplink", "staggered", "failover")
DATA_PATH_CASES = {
    "holders-1": "4 GiB from one holder",
    "holders-4": "4 GiB from four holders",
    "dense-core": "The same, with the worker on one core",
    "strided-core": "1.7 GB in runs of 5.8 kB, on one core",
    "files": "100,000 files, 410 MB",
    "1kB": "1 kB",
}
READ_SIZES = {4 << 10: "4 KiB", 1 << 20: "1 MiB", 16 << 20: "16 MiB", 128 << 20: "128 MiB"}
REPEAT_COUNT = 3

Samples = Iterator[tuple[Key, float]]


def run_script(script: str, *arguments: object, python: str = sys.executable) -> list[list[str]]:
    """Return the cells of each row of the Markdown tables that `script` prints."""
    command = [python, "-B", f"bench/{script}", *map(str, arguments)]
    environment = dict(os.environ)
    if script.startswith("python/"):
        environment["PYTHONPATH"] = "python/tests:bench/datapath"
    output = subprocess.check_output(command, cwd=ROOT_DIRECTORY, env=environment, text=True)
    return [line[2:-2].split(" | ") for line in output.splitlines() if line.startswith("| ")]


def run_testbed(systems: list[str], seeds: list[int], *arguments: str) -> list[dict[str, Any]]:
    with TemporaryDirectory() as directory:
        path = Path(directory, "runs.jsonl")
        options = ("--systems", *systems, "--seeds", *seeds, "--results", path)
        run_script("testbed/compare.py", *arguments, *options)
        runs = [json.loads(line) for line in path.read_text().splitlines()]
    return [run | {"workload": run["workload"].rpartition("-")[0]} for run in runs]


def list_builds(options: argparse.Namespace) -> list[str]:
    return [f"{label}@cep:binary={path}" for label, path in options.binaries.items()]


def measure_schedule(options: argparse.Namespace) -> Samples:
    # The first run on a virtual machine also pays for the first use of its memory.
    run_testbed(["cep"], options.seeds[:1], "hotspot")
    for run in run_testbed(list_builds(options), options.seeds, *WORKLOADS):
        row, system = run["workload"], run["system"]
        yield ("ratio", row, system), run["ratio"]
        yield ("floor_ratio", row, system), run["floor_ratio"]
        yield ("wait", row, system), run["mean_wait_s"]
        yield ("cpu", row, system), run["total_cpu_s"] / run["requested_bytes"] * 1e9


def measure_peers(options: argparse.Namespace) -> Samples:
    for run in run_testbed(["libtorrent@bittorrent", "nginx@http"], options.seeds[:1], *WORKLOADS):
        yield ("ratio", run["workload"], run["system"]), run["ratio"]


def measure_small_requests(options: argparse.Namespace) -> Samples:
    row = "p99 wait of requests of up to 100 kB during `mixed`, s"
    for run in run_testbed(list_builds(options), options.seeds, "small-requests"):
        yield ("testbed", row, run["system"]), run["small_p99_wait_s"]


def measure_fast_links(options: argparse.Namespace) -> Samples:
    row = "Ratio of `hotspot` with 96 workers at 50 MB/s, limited by CPU"
    systems = [*list_builds(options), "libtorrent@bittorrent:piece_bytes=262144"]
    run_testbed(["cep"], options.seeds[:1], "hotspot", "--scale=fast")
    for run in run_testbed(systems, options.seeds, "hotspot", "--scale=fast"):
        yield ("testbed", row, run["system"]), run["ratio"]


def measure_data_path(options: argparse.Namespace) -> Samples:
    systems = {str(path): label for label, path in options.binaries.items()}
    arguments = [*DATA_PATH_CASES, "curl", *(f"--binary={path}" for path in systems)]
    systems |= {"curl, sha256sum, sync": "other", "tar, sync": "other"}
    for case, program, wall_ms, *_ in run_script("datapath/run.py", *arguments):
        if program in systems:
            row = DATA_PATH_CASES["holders-1" if case == "curl" else case]
            for value in re.findall(r"[\d.]+", wall_ms):  # The median, the minimum and the maximum.
                yield ("get", row, systems[program]), float(value)


def measure_python_reads(options: argparse.Namespace) -> Samples:
    interpreters = {"cep": sys.executable}
    if options.reference_python:
        interpreters["reference"] = str(options.reference_python.absolute())
    with TemporaryDirectory() as directory:
        for label, python in [*interpreters.items()] * REPEAT_COUNT:
            rows = run_script("python/reads.py", f"{directory}/data", "--formats", python=python)
            for size, reader, median_ms, *_ in rows:
                if system := {"cep": label, "HTTP": "other"}.get(reader):
                    yield ("read", READ_SIZES[int(size)], system), float(median_ms)


SECTIONS: dict[str, Callable[[argparse.Namespace], Samples]] = {
    "schedule": measure_schedule,
    "small-requests": measure_small_requests,
    "fast": measure_fast_links,
    "datapath": measure_data_path,
    "python": measure_python_reads,
    "peers": measure_peers,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--sections", nargs="+", choices=SECTIONS, default=list(SECTIONS))
    add("--seeds", nargs="+", type=int, default=[151, 152, 153])
    add("--reference", type=Path, help="the `cep` of an earlier commit, which runs alternately")
    add("--reference-python", type=Path, help="an interpreter with that commit's package")
    options = parser.parse_args()
    for path in filter(None, (BINARY, options.reference, options.reference_python)):
        if not path.is_file():
            parser.error(f"{path} does not exist; see bench/README.md")
    options.binaries = {"cep": BINARY}
    if options.reference:
        options.binaries["reference"] = options.reference.resolve()
    return options


def main() -> None:
    options = parse_options()
    for name in options.sections:
        print(f"Measuring {name}", file=sys.stderr)
        results: Results = defaultdict(list)
        for key, value in SECTIONS[name](options):
            results[key].append(value)
        save_results(load_results() | results)
    write_documents(load_results())


if __name__ == "__main__":
    main()

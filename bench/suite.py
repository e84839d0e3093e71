#!/usr/bin/env python3
"""Run the standard benchmarks with default settings, and write their figures into the documents.

Needs root, 32 idle cores and the set-up in README.md. The figures of each section replace those
in results.csv. An incorrect output ends the suite, and a testbed run that times out counts as inf.
"""

from __future__ import annotations

import argparse
import json
import math
import os
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from report import (
    RESULTS_PATH,
    ROOT_DIRECTORY,
    Key,
    Results,
    load_results,
    save_results,
    write_documents,
)

BINARY = ROOT_DIRECTORY / "target" / "release" / "cep"
PROTOTYPE = ROOT_DIRECTORY / "experiments" / "pipeline" / "target" / "release" / "pipeline"
WORKLOADS = ("mixed", "basins", "hotspot", "disjoint", "weak-uplink", "staggered", "failover")
HOST_WORKLOADS = ("mixed", "hotspot", "basins", "agent-kills")
# The cases of one_host.py, by the systems that they compare with `cep`.
ONE_HOST_CASES = {
    ("reference", "nginx", "local"): ("together", "staggered"),
    ("reference", "standalone", "local"): ("disjoint", "single", "null-streams", "same-streams"),
}
DATA_PATH_CASES = (
    "dense:4:tmpfs:4",
    "dense:4:disk:4",
    "dense:4:memory:16",
    "1GiB:1:memory:4",
    "1GiB:1:pipe:4",
    "runs5800:4:tmpfs:4",
    "runs640:4:tmpfs:4",
    "fanout8:1:tmpfs:8",
    "files:1:tmpfs:4",
    "1kB:4:tmpfs:4",
)
CONTROL_OPTIONS = {
    "agents": ("--agents", "--kill-machines-at=40s", "--kill-leader-at=70s"),
    "no-agents": ("--kill-machines-at=40s", "--kill-leader-at=50s", "--time-limit=70s"),
}
CONTROL_PATTERNS = {
    "acknowledged": r"^acknowledged:.* last ([\d.]+)",
    "first-assignment": r"^first assignment.* p99 ([\d.]+)",
    "small-request": r"^small request.* p99 ([\d.]+)",
    "new-source": r"^new source:.* p99 ([\d.]+)",
    "election": r"^election: ([\d.]+)",
    "replanned": r"^assigned after.* p99 ([\d.]+)",
    "memory": r"^peak memory of .*: ([\d.]+)",
}

Samples = Iterator[tuple[Key, float]]


def run_script(script: str, *arguments: object, python: str = sys.executable) -> str:
    command = [python, "-B", f"bench/{script}", *map(str, arguments)]
    environment = dict(os.environ)
    if script.startswith("python/"):
        environment["PYTHONPATH"] = "python/tests:bench/datapath"
    return subprocess.check_output(command, cwd=ROOT_DIRECTORY, env=environment, text=True)


def parse_tables(output: str) -> list[list[str]]:
    """Return the cells of each row of the Markdown tables in `output`."""
    return [line[2:-2].split(" | ") for line in output.splitlines() if line.startswith("| ")]


def select_cases(options: argparse.Namespace, cases: tuple[str, ...]) -> list[str]:
    return [case for case in cases if not options.cases or case in options.cases]


def select_builds(options: argparse.Namespace, *labels: str) -> dict[str, Path]:
    return {label: options.binaries[label] for label in labels if options.binaries[label]}


def run_testbed(
    systems: list[str], workloads: list[str], seeds: list[int], *, scale: str, timeout_s: int
) -> Samples:
    with TemporaryDirectory() as directory:
        path = Path(directory, "runs.jsonl")
        options = ("--systems", *systems, "--seeds", *seeds, "--results", path, "--scale", scale)
        try:
            run_script("testbed/compare.py", *workloads, *options, "--", "--timeout", timeout_s)
        except subprocess.CalledProcessError as error:
            print(error, file=sys.stderr)
        runs: list[dict[str, Any]] = [json.loads(it) for it in path.read_text().splitlines()]
    for run in runs:
        if run.get("incorrect_count") != 0 or not (run["ratio"] or run["is_timed_out"]):
            raise RuntimeError(f"a run failed before its timeout: {run}")
        figures = {
            "ratio": run["ratio"] or math.inf,
            "floor": run["floor_ratio"] or math.inf,
            "wait": run["mean_wait_s"] or math.inf,
            "copies": run["received_over_floor"],
            "cpu": sum(run[f"{role}_cpu_s"] for role in ("worker", "holder", "service"))
            / (run["requested_bytes"] / 1e9),
        }
        for metric, value in figures.items():
            yield (f"{scale}-{metric}", run["workload"].rpartition("-")[0], run["system"]), value


def warm_up(options: argparse.Namespace) -> Samples:
    """The first run on a virtual machine also pays for the first use of its memory."""
    run_script("testbed/compare.py", "mixed", "--scale=hosts")
    yield from ()


def measure_schedule(options: argparse.Namespace) -> Samples:
    builds = select_builds(options, "cep", "reference", "first")
    systems = [f"{label}@cep:binary={path}" for label, path in builds.items()]
    workloads = select_cases(options, WORKLOADS)
    return run_testbed(systems, workloads, options.seeds, scale="small", timeout_s=90)


def measure_peer(system: str, scale: str, options: argparse.Namespace) -> Samples:
    workloads = select_cases(options, WORKLOADS if scale == "small" else HOST_WORKLOADS[:2])
    return run_testbed([system], workloads, options.seeds, scale=scale, timeout_s=700)


def measure_hosts(options: argparse.Namespace) -> Samples:
    for workload in select_cases(options, HOST_WORKLOADS):
        systems = ["cep"]
        if options.reference and workload != "agent-kills":
            systems.append(f"reference@cep:binary={options.binaries['reference']},agent=false")
        yield from run_testbed(systems, [workload], options.seeds, scale="hosts", timeout_s=120)


def measure_one_host(options: argparse.Namespace) -> Samples:
    os.environ["CEP_OLD_BINARY"] = str(options.binaries["reference"])
    for controls, all_cases in ONE_HOST_CASES.items():
        systems = ["cep", *(it for it in controls if it != "reference" or options.reference)]
        if cases := select_cases(options, all_cases):
            seeds = (f"--seed={options.seeds[0]}", f"--repeats={len(options.seeds)}")
            output = run_script("one_host.py", "--cases", *cases, "--systems", *systems, *seeds)
            for result in map(json.loads, output.splitlines()):
                for metric, values in result["runs"].items():
                    yield from (((metric, result["case"], result["system"]), it) for it in values)


def measure_control(options: argparse.Namespace) -> Samples:
    for case in select_cases(options, tuple(CONTROL_OPTIONS)):
        for seed in options.seeds:
            command = [f"{BINARY.parent}/xtask", "bench", "control", f"--seed={seed}"]
            output = subprocess.check_output(
                [*command, *CONTROL_OPTIONS[case]], cwd=ROOT_DIRECTORY, text=True
            )
            for row, value in parse_control_output(output).items():
                yield ("control", row, case), value


def parse_control_output(output: str) -> dict[str, float]:
    figures = {
        row: max(map(float, values))
        for row, pattern in CONTROL_PATTERNS.items()
        if (values := re.findall(pattern, output, re.MULTILINE))
    }
    figures["memory"] /= 1000
    loads = sorted(100 * float(it) for it in re.findall(r"cores:.* leader ([\d.]+)", output))
    figures |= {"median-load": loads[len(loads) // 2], "peak-load": loads[-1]}
    if ", 0 incomplete" in output:
        last_s = re.findall(r"^complete:.* last ([\d.]+)", output, re.MULTILINE)[0]
        figures["makespan"] = float(last_s) / float(re.findall(r"busiest link ([\d.]+)", output)[0])
    return figures


def measure_data_path(options: argparse.Namespace) -> Samples:
    builds = select_builds(options, "cep", "reference")
    systems = {str(path): label for label, path in builds.items()}
    arguments = [*select_cases(options, DATA_PATH_CASES), *(f"--binary={it}" for it in systems)]
    arguments += ["--server-core-count=4", "--file-count=50000"]
    if PROTOTYPE.exists():
        arguments.append(f"--prototype={PROTOTYPE}")
    rows = parse_tables(run_script("datapath/run.py", *arguments))
    for case, program, wall_ms, _, worker_cpu, node_cpu, _ in rows[1:]:
        system = systems.get(program, "other")
        for value in re.findall(r"[\d.]+", wall_ms):  # The median, the minimum and the maximum.
            yield ("get-ms", case, system), float(value)
        if not case.startswith("1kB"):
            yield ("worker-cpu", case, system), float(worker_cpu.split()[0])
            yield ("node-cpu", case, system), float(node_cpu.split()[0])


def measure_python_reads(options: argparse.Namespace) -> Samples:
    interpreters = {"cep": sys.executable}
    if options.reference_python:
        interpreters["reference"] = str(options.reference_python.absolute())
    with TemporaryDirectory() as directory:
        for label, python in [*interpreters.items()] * len(options.seeds):
            output = run_script("python/reads.py", f"{directory}/data", "--formats", python=python)
            for size, reader, median_ms, *_ in parse_tables(output):
                if system := {"cep": label, "HTTP": "other"}.get(reader):
                    yield ("read-ms", size, system), float(median_ms)


SECTIONS: dict[str, Callable[[argparse.Namespace], Samples]] = {
    "warm-up": warm_up,
    "schedule": measure_schedule,
    "hosts": measure_hosts,
    "one-host": measure_one_host,
    "control": measure_control,
    "datapath": measure_data_path,
    "python": measure_python_reads,
    "libtorrent": lambda options: measure_peer("libtorrent@bittorrent", "small", options),
    "nginx": lambda options: measure_peer("nginx@http", "small", options),
    "xrootd": lambda options: measure_peer("xrootd", "hosts", options),
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--sections", nargs="+", choices=SECTIONS, default=list(SECTIONS))
    add("--cases", nargs="+", help="only these workloads or cases of the sections")
    add("--seeds", nargs="+", type=int, default=[9101, 9102, 9103], help="one run for each")
    add("--reference", type=Path, help="the `cep` of the previous release, which runs alternately")
    add("--reference-python", type=Path, help="an interpreter with that release's package")
    add("--first", type=Path, help="the `cep` of the first working version, for `schedule`")
    add("--results", type=Path, help="write the figures to this file, and change no document")
    options = parser.parse_args()
    binaries = {"cep": BINARY, "reference": options.reference, "first": options.first}
    for path in filter(None, (*binaries.values(), options.reference_python)):
        if not path.is_file():
            parser.error(f"{path} does not exist; see bench/README.md")
    options.binaries = {label: path and path.resolve() for label, path in binaries.items()}
    return options


def main() -> None:
    options = parse_options()
    path = options.results or RESULTS_PATH
    for name in options.sections:
        print(f"Measuring {name}", file=sys.stderr)
        results: Results = defaultdict(list)
        for key, value in SECTIONS[name](options):
            results[key].append(value)
        save_results((load_results(path) if path.exists() else {}) | results, path)
    if not options.results:
        write_documents(load_results(path))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Run workloads and seeds on several systems alternately, and print a summary.

A system is `[LABEL@]ADAPTER[:KEY=VALUE,...]`. The adapter `model` is the link model, which needs no
root and runs on all cores. Its option `binary` is the path of `xtask`, and its other options are
those of `xtask bench schedule`. Arguments after `--` are passed to run.py. Exits with 1 if any run
fails.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import hashlib
import itertools
import json
import os
import subprocess
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from bound import Bound, compute_bound, compute_floor
from class_bound import compute_class_bound
from generate import SCALES, add_rack_arguments, assign_racks, parse_rack_arguments
from generate_extended import KINDS, build_workload
from metrics import Metrics, compare_with_bounds, list_small_waits
from summary import print_summary
from workload import format_workload, load_workload

DIRECTORY = Path(__file__).resolve().parent
TARGET_DIRECTORY = DIRECTORY.parents[1] / "target"
GENERATOR_MODULES = (
    "bound",
    "class_bound",
    "irregular",
    "family",
    "generate",
    "generate_extended",
    "patches",
    "segments",
    "workload",
)
# The adapter options of particular workloads, by (adapter, workload kind). See README.md.
ADAPTER_OPTIONS = {
    ("bittorrent", "hotspot"): [
        "piece_bytes=131072",
        "holder.unchoke_slots_limit=-1",
        "peer_count=16",
    ],
    ("bittorrent", "weak-uplink"): ["peer_timeout=120"],
}


@dataclass(frozen=True)
class System:
    label: str
    adapter: str
    options: tuple[str, ...]


@dataclass(frozen=True)
class Case:
    kind: str
    scale: str
    seed: int
    racks: tuple[int, float] | None
    """The rack count and the oversubscription."""

    @property
    def name(self) -> str:
        suffix = "-racks-{}x{:g}".format(*self.racks) if self.racks else ""
        return f"{self.kind}-{self.scale}{suffix}"


def parse_system(text: str) -> System:
    head, _, option_list = text.partition(":")
    label, _, adapter = head.rpartition("@")
    return System(label or text, adapter, tuple(filter(None, option_list.split(","))))


def parse_seeds(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def write_workload(cache_directory: Path, case: Case) -> Path:
    """Return the file of `case` with its bounds, and generate it unless it is cached."""
    sources = b"".join((DIRECTORY / f"{name}.py").read_bytes() for name in GENERATOR_MODULES)
    directory = cache_directory / hashlib.sha256(sources).hexdigest()[:8]
    path = directory / f"{case.name}-{case.seed}.json"
    if not path.exists():
        workload = build_workload(case.kind, case.scale, case.seed)
        workload = assign_racks(workload, *case.racks) if case.racks else workload
        floor = compute_floor(workload)
        bounds = {
            "bound": asdict(compute_bound(workload)),
            "floor": asdict(floor),
            "class_bound_s": compute_class_bound(workload, floor),
        }
        directory.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_suffix(f".{os.getpid()}")
        temporary_path.write_text(json.dumps(json.loads(format_workload(workload)) | bounds))
        temporary_path.rename(path)
    return path


def run_model(system: System, path: Path) -> Metrics:
    binary, flags = str(TARGET_DIRECTORY / "release" / "xtask"), []
    for option in system.options:
        if option.startswith("binary="):
            binary = option.removeprefix("binary=")
        else:
            flags.append(f"--{option}")
    command = [binary, "bench", "schedule", str(path), "--list-completions", *flags]
    if not (output := subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout):
        return {}
    run, document = json.loads(output), json.loads(path.read_text())
    bound, floor = Bound(**document["bound"]), Bound(**document["floor"])
    small_waits = list_small_waits(load_workload(path), run.pop("completion_s"))
    ratios = compare_with_bounds(run, bound, floor, document["class_bound_s"])
    return {**run, **ratios, "small_waits_s": small_waits}


def run_processes(
    system: System, case: Case, path: Path, directory: Path, run_arguments: list[str]
) -> Metrics:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "workload.json").write_bytes(path.read_bytes())
    options = [*ADAPTER_OPTIONS.get((system.adapter, case.kind), []), *system.options]
    command = [
        *(sys.executable, str(DIRECTORY / "run.py"), str(path), f"--adapter={system.adapter}"),
        *(f"--option={option}" for option in options),
        *(f"--output-directory={directory}", *run_arguments),
    ]
    result: Metrics = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout or "{}")
    return result


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    """Return this script's arguments and those for run.py."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kinds", nargs="+", choices=KINDS, metavar="WORKLOAD", help=", ".join(KINDS))
    add("--systems", nargs="+", type=parse_system, default=[parse_system("cep")])
    add("--seeds", nargs="+", type=parse_seeds, default=[[1]], help="N or FIRST-LAST")
    add("--scale", choices=SCALES, default="small")
    add_rack_arguments(parser)
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="parallel runs of the model")
    add("--each-seed", action="store_true", help="print one row for each seed")
    add("--results", type=Path, help="a file to which each run appends one JSON line")
    add("--output-directory", type=Path, help="keeps the workload and the logs of each real run")
    add("--cache-directory", type=Path, default=TARGET_DIRECTORY / "workloads")
    separator_index = [*sys.argv, "--"].index("--")
    arguments = parser.parse_args(sys.argv[1:separator_index])
    arguments.racks = parse_rack_arguments(parser, arguments)
    return arguments, sys.argv[separator_index + 1 :]


def main() -> int:
    arguments, run_arguments = parse_arguments()
    cases = [
        Case(kind, arguments.scale, seed, arguments.racks)
        for kind, seed in itertools.product(arguments.kinds, itertools.chain(*arguments.seeds))
    ]
    with ProcessPoolExecutor(arguments.jobs) as executor:
        write = partial(write_workload, arguments.cache_directory)
        paths = dict(zip(cases, executor.map(write, cases), strict=True))
        predictions = {
            (case, system): executor.submit(run_model, system, paths[case])
            for case, system in itertools.product(cases, arguments.systems)
            if system.adapter == "model"
        }
    runs = []
    for case, (system_index, system) in itertools.product(cases, enumerate(arguments.systems)):
        if system.adapter == "model":
            run = predictions[case, system].result()
        else:
            with ExitStack() as stack:
                parent = arguments.output_directory or stack.enter_context(TemporaryDirectory())
                directory = Path(parent) / f"{case.kind}-{case.seed}-{system_index}"
                run = run_processes(system, case, paths[case], directory, run_arguments)
            print(f"{case.name}:{case.seed} {system.label} {run.get('ratio')}", file=sys.stderr)
        runs.append({**run, "workload": case.name, "seed": case.seed, "system": system.label})
        if arguments.results:
            with arguments.results.open("a") as file:
                print(json.dumps(runs[-1]), file=file)
    print_summary(runs, arguments.each_seed)
    print(f"\nWorkloads: {paths[cases[0]].parent}", file=sys.stderr)
    return 0 if all(run.get("ratio") for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Measures one unthrottled `cep get` beside curl and tar, and prints a Markdown table.

The programs of a case run alternately, after their untimed runs. Every output is compared with
its source.
"""

from __future__ import annotations

import argparse
import shutil
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from dataset import Runs, check_copy, check_runs, generate_large_file, generate_small_files
from measure import TABLE_HEADER, Sample, Series, pin_to_one_core, time_commands
from nginx import CERTIFICATE_FILE, NGINX, start_nginx
from programs import Cluster, build_curl_command, start_cluster, time_tar

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "target" / "release" / "cep"
RUN_BYTES, STRIDE_BYTES = 5800, 14400
LATENCY_REPEAT_FACTOR = 10
CASES = (
    "dense-core",
    "strided-core",
    "holders-1",
    "holders-2",
    "holders-4",
    "curl",
    "files",
    "1kB",
)

Trial = Callable[[Path], Sample]
"""Transfers to the given output path, which does not exist yet."""


@dataclass
class Case:
    name: str
    byte_count: int
    trials: dict[str, Trial]
    check_output: Callable[[Path], None]
    repeat_factor: int = 1


class Benchmark:
    """Starts the servers and publishes the data that the selected cases need."""

    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self._options, self._stack = options, stack
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cep-")))
        data_directory: Path = (options.data_directory or self._directory / "data").resolve()
        data_directory.mkdir(parents=True, exist_ok=True)
        self._large_file = data_directory / "large"
        self._small_files = data_directory / f"small-{options.file_count}"
        self._clusters: dict[str, Cluster] = {}
        for index, binary in enumerate(options.binary or [DEFAULT_BINARY]):
            cluster = start_cluster(binary.resolve(), self._directory / f"cluster-{index}")
            self._clusters[str(binary) if options.binary else "cep"] = stack.enter_context(cluster)

    def prepare_case(self, name: str) -> Case:
        if name == "files":
            return self._prepare_small_files()
        byte_count = self._options.gibibytes << 30
        generate_large_file(self._large_file, byte_count)
        check_output = partial(check_copy, self._large_file)
        if name == "curl":
            return Case(name, byte_count, self._prepare_curl(), check_output)
        runs = {
            "strided-core": Runs(77, RUN_BYTES, STRIDE_BYTES, byte_count // STRIDE_BYTES - 1),
            "1kB": Runs(123_456_789, 1000, 1000, 1),
        }.get(name)
        if runs is None:
            return Case(name, byte_count, self._prepare_cep(name, self._large_file), check_output)
        return Case(
            name,
            runs.length * runs.count,
            self._prepare_cep(name, self._large_file, "--range", runs.format_range()),
            partial(check_runs, self._large_file, runs),
            LATENCY_REPEAT_FACTOR if name == "1kB" else 1,
        )

    def _prepare_cep(self, name: str, source: Path, *arguments: str) -> dict[str, Trial]:
        version = f"bench@{name}"
        holder_count = {"holders-1": 1, "holders-2": 2, "files": 1}.get(name, 4)

        def time_get(cluster: Cluster, output: Path) -> Sample:
            command = cluster.build_command("get", version, *arguments, "--output", output)
            return time_commands(pin_to_one_core(command) if name.endswith("-core") else command)

        for cluster in self._clusters.values():
            cluster.publish_version(version, source, holder_count)
        return {label: partial(time_get, cluster) for label, cluster in self._clusters.items()}

    def _prepare_curl(self) -> dict[str, Trial]:
        directory = self._directory / "nginx"
        nginx = start_nginx(self._large_file.parent, directory, has_tls=True)
        url = f"{self._stack.enter_context(nginx)}/{self._large_file.name}"
        download = partial(build_curl_command, url, directory / CERTIFICATE_FILE)
        return {
            "curl": lambda output: time_commands(download(output)),
            "curl, sha256sum, sync": lambda output: time_commands(
                download(output), ["sha256sum", output], ["sync", output]
            ),
        }

    def _prepare_small_files(self) -> Case:
        byte_count = generate_small_files(self._small_files, self._options.file_count)
        trials = self._prepare_cep("files", self._small_files)
        trials["tar, sync"] = partial(time_tar, self._small_files)
        return Case("files", byte_count, trials, partial(check_copy, self._small_files))


def run_case(case: Case, options: argparse.Namespace) -> list[Series]:
    results = [Series(case.name, program, case.byte_count) for program in case.trials]
    for repeat in range(options.warmups + options.repeats * case.repeat_factor):
        for series in results:
            with tempfile.TemporaryDirectory(
                prefix="cep-", dir=options.output_directory
            ) as directory:
                output = Path(directory) / "output"
                sample = case.trials[series.program](output)
                case.check_output(output)
            if repeat >= options.warmups:
                series.samples.append(sample)
    return results


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: {' '.join(CASES)}")
    parser.add_argument("--binary", type=Path, action="append", help="repeat to compare builds")
    parser.add_argument("--output-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--data-directory", type=Path, help="keeps the generated input for reuse")
    parser.add_argument("--gibibytes", type=int, default=4, help="size of the large file")
    parser.add_argument("--file-count", type=int, default=100_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--warmups", type=int, choices=range(4), default=1, help="untimed runs")
    options = parser.parse_args()
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"unknown cases {sorted(unknown_cases)}; expected some of {CASES}")
    if min(options.gibibytes, options.file_count, options.repeats) < 1:
        parser.error("--gibibytes, --file-count and --repeats must be at least 1")
    if "curl" in (options.cases or CASES) and not shutil.which(NGINX):
        parser.error("the case `curl` needs nginx in PATH or in /usr/sbin")
    return options


def main() -> None:
    options = parse_options()
    with ExitStack() as stack:
        benchmark = Benchmark(options, stack)
        print(TABLE_HEADER)
        for name in dict.fromkeys(options.cases or CASES):
            case = benchmark.prepare_case(name)
            for series in run_case(case, options):
                print(series.format_row(), flush=True)


if __name__ == "__main__":
    main()

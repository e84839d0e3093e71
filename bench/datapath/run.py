#!/usr/bin/env python3
"""Measures unthrottled readers beside controls, and prints a Markdown table.

The programs of a case run alternately. The output of each untimed run is compared with its source.
"""

from __future__ import annotations

import argparse
import os
import shlex
import shutil
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path

from cases import NAMED_CASES, Case, parse_case
from dataset import Runs, check_copy, check_runs, generate_large_file, generate_small_files
from measure import (
    TABLE_HEADER,
    Command,
    Sample,
    Series,
    measure_time,
    pin_command,
    prefault_memory,
    run_command,
    run_concurrently,
    time_commands,
)
from nginx import CERTIFICATE_FILE, NGINX, start_nginx
from programs import Cluster, build_curl_command, start_cluster, start_prototype, time_tar

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "target" / "release" / "cep"
LATENCY_REPEAT_FACTOR = 10
SPARE_PREFAULTED_BYTES = 1 << 30

Trial = Callable[[list[Path], bool], Sample]
"""Transfers to the given output paths, which do not exist yet. The flag is set in untimed runs."""


@dataclass
class Workload:
    """What each worker of a case reads: `runs` of the file `source`, or that whole directory."""

    source: Path
    byte_count: int
    runs: Runs | None = None

    def check_output(self, output: Path) -> None:
        if self.runs:
            check_runs(self.source, self.runs, output)
        else:
            check_copy(self.source, output)


class Benchmark:
    """Starts the servers and publishes the data that the selected cases need."""

    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self._options, self._stack = options, stack
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cep-")))
        self._data_directory: Path = (options.data_directory or self._directory / "data").resolve()
        self._data_directory.mkdir(parents=True, exist_ok=True)
        self._large_file = self._data_directory / "large"
        self._cores = sorted(os.sched_getaffinity(0))
        self._server_cores = self._cores[: options.server_core_count]
        self._versions: set[str] = set()
        self._clusters: dict[str, Cluster] = {}
        for index, binary in enumerate(options.binary or [DEFAULT_BINARY]):
            directory = self._directory / f"cluster-{index}"
            cluster = start_cluster(binary.resolve(), directory, self._server_cores)
            self._clusters[str(binary) if options.binary else "cep"] = stack.enter_context(cluster)

    def run_case(self, case: Case) -> list[Series]:
        options, workload = self._options, self._prepare_workload(case)
        trials = self._prepare_trials(case, workload)
        byte_count = workload.byte_count * case.worker_count
        results = [Series(case.name, program, byte_count) for program in trials]
        parent = self._data_directory if case.sink == "disk" else options.output_directory
        repeat_count = options.repeats * (LATENCY_REPEAT_FACTOR if case.shape == "1kB" else 1)
        for repeat in range(options.warmups + repeat_count):
            is_untimed = repeat < options.warmups
            for series in results:
                directory = Path(tempfile.mkdtemp(prefix="cep-", dir=parent))
                try:
                    outputs = [directory / str(index) for index in range(case.worker_count)]
                    if case.shape != "1kB":
                        prefault_memory(byte_count + SPARE_PREFAULTED_BYTES, self._get_cores(case))
                    sample = trials[series.program](outputs, is_untimed)
                    if is_untimed and case.sink in ("tmpfs", "disk"):
                        for output in outputs:
                            workload.check_output(output)
                finally:
                    # Freed pages return to the per-core lists of the cores that reuse them.
                    run_command(pin_command(self._get_cores(case), ["rm", "-rf", directory]))
                if not is_untimed:
                    series.samples.append(sample)
        return results

    def _get_cores(self, case: Case) -> list[int]:
        return self._cores[-case.core_count :] if case.core_count else self._cores

    def _prepare_workload(self, case: Case) -> Workload:
        if case.shape == "files":
            root = self._data_directory / f"small-{self._options.file_count}"
            return Workload(root, generate_small_files(root, self._options.file_count))
        file_bytes = self._options.gibibytes << 30
        generate_large_file(self._large_file, file_bytes)
        runs = case.select_runs(file_bytes)
        return Workload(self._large_file, runs.length * runs.count, runs)

    def _prepare_trials(self, case: Case, workload: Workload) -> dict[str, Trial]:
        if case.shape == "curl":
            return self._prepare_curl()
        version = f"{workload.source.name}@{case.holder_count}"
        if version not in self._versions:
            self._versions.add(version)
            for cluster in self._clusters.values():
                cluster.publish_version(version, workload.source, case.holder_count)
        trials: dict[str, Trial] = {
            label: partial(self._time_cep, cluster, version, case, workload)
            for label, cluster in self._clusters.items()
        }
        if case.shape == "files":
            trials["tar, sync"] = lambda outputs, _: time_tar(workload.source, outputs[0])
        elif self._options.prototype and case.has_prototype():
            trials["prototype"] = partial(self._time_prototype, case, workload)
        return trials

    def _time_cep(
        self,
        cluster: Cluster,
        version: str,
        case: Case,
        workload: Workload,
        outputs: list[Path],
        is_untimed: bool,
    ) -> Sample:
        commands: list[Command] = []
        for output in outputs:
            if case.sink == "memory":
                program = cluster.binary.parent / "examples" / "read_into_memory"
                request = [version, workload.source.name, str(workload.byte_count)]
                local_copy = [workload.source] if is_untimed else []
                command: Command = [program, cluster.directory / "cluster.toml", *request]
                commands.append([*command, *local_copy])
            else:
                selection = ["--range", workload.runs.format_range()] if workload.runs else []
                target = "-" if case.sink == "pipe" else output
                commands.append(cluster.build_command("get", version, *selection, "-o", target))
        return self._time_clients(case, commands, cluster.list_node_ids(), is_untimed)

    def _time_prototype(
        self, case: Case, workload: Workload, outputs: list[Path], is_untimed: bool
    ) -> Sample:
        server_id, command = self._prototype
        sink = "file" if case.sink in ("tmpfs", "disk") else case.sink
        settings = [f"path={outputs[0]}", f"sink={sink}", f"threads={len(self._get_cores(case))}"]
        if workload.runs and workload.runs.count > 1:
            settings += [f"run_bytes={workload.runs.length}"]
            settings += [f"stride_bytes={workload.runs.stride}"]
        return self._time_clients(case, [[*command, *settings]], [server_id], is_untimed)

    @cached_property
    def _prototype(self) -> tuple[int, Command]:
        binary, directory = self._options.prototype.resolve(), self._directory / "prototype"
        server = start_prototype(binary, self._large_file, directory, self._server_cores)
        return self._stack.enter_context(server)

    def _time_clients(
        self, case: Case, commands: list[Command], server_ids: list[int], is_untimed: bool
    ) -> Sample:
        prefix = [] if is_untimed else shlex.split(self._options.client_prefix)
        commands = [pin_command(self._get_cores(case), [*prefix, *it]) for it in commands]
        with measure_time(server_ids) as sample:
            run_concurrently(commands, is_piped=case.sink == "pipe")
        return sample

    def _prepare_curl(self) -> dict[str, Trial]:
        directory = self._directory / "nginx"
        nginx = start_nginx(self._large_file.parent, directory, has_tls=True)
        url = f"{self._stack.enter_context(nginx)}/{self._large_file.name}"
        download = partial(build_curl_command, url, directory / CERTIFICATE_FILE)
        return {
            "curl": lambda outputs, _: time_commands(download(outputs[0])),
            "curl, sha256sum, sync": lambda outputs, _: time_commands(
                download(outputs[0]), ["sha256sum", outputs[0]], ["sync", outputs[0]]
            ),
        }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases",
        nargs="*",
        type=parse_case,
        default=[parse_case(name) for name in NAMED_CASES],
        metavar="CASE",
        help=f"SHAPE:HOLDER_COUNT:SINK:CORE_COUNT; default: {' '.join(NAMED_CASES)}",
    )
    parser.add_argument("--binary", type=Path, action="append", help="repeat to compare builds")
    parser.add_argument("--prototype", type=Path, help="the executable of experiments/pipeline")
    parser.add_argument("--output-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--data-directory", type=Path, help="keeps the generated input for reuse")
    parser.add_argument("--server-core-count", type=int, help="pins the servers to the first cores")
    parser.add_argument("--client-prefix", default="", help="such as `perf record`, in timed runs")
    parser.add_argument("--gibibytes", type=int, default=4, help="size of the large file")
    parser.add_argument("--file-count", type=int, default=100_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--warmups", type=int, choices=range(1, 4), default=1, help="untimed runs")
    options = parser.parse_args()
    if min(options.gibibytes, options.file_count, options.repeats) < 1:
        parser.error("--gibibytes, --file-count and --repeats must be at least 1")
    if any(case.shape == "curl" for case in options.cases) and not shutil.which(NGINX):
        parser.error("the case `curl` needs nginx in PATH or in /usr/sbin")
    return options


def main() -> None:
    options = parse_options()
    with ExitStack() as stack:
        benchmark = Benchmark(options, stack)
        print(TABLE_HEADER)
        for case in dict.fromkeys(options.cases):
            for series in benchmark.run_case(case):
                print(series.format_row(), flush=True)


if __name__ == "__main__":
    main()

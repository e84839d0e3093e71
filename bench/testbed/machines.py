"""Run workloads with one process per machine, beside plain TCP. See ../datapath/README.md.

Every machine runs the same command with its own --index. The first one prints a JSON line per run.
"""

from __future__ import annotations

import argparse
import json
import os
import resource
import shlex
import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from typing import Any, TextIO

from content import find_output_error, write_sparse_file
from interface import Output, wait_until
from workload import Worker, Workload, count_bytes, expand_selection, load_workload

BARRIER_PORT, CONTROL_PORT, FIRST_SCHEDULER_PORT = 7200, 7300, 7000
PEER_DISTANCES = (1, 2, 3, 5)
CHUNK_BYTES = 1 << 18
VERSION_NAME = "testbed@v1"

Result = dict[str, Any]


class Barrier:
    """Exchanges one JSON value among all machines, through the first."""

    def __init__(self, hosts: list[str], index: int) -> None:
        self._is_root = index == 0
        self._streams: list[TextIO] = []
        if self._is_root:
            with socket.create_server(("", BARRIER_PORT), backlog=len(hosts)) as server:
                self._streams = [server.accept()[0].makefile("rw") for _ in hosts[1:]]
        else:
            wait_until(lambda: self._connect(hosts[0]), f"a connection to {hosts[0]}")

    def _connect(self, host: str) -> bool:
        try:
            self._streams.append(socket.create_connection((host, BARRIER_PORT)).makefile("rw"))
        except OSError:
            return False
        return True

    def exchange_values(self, value: object = None) -> list[Any]:
        """Wait for all machines, and return their values other than None."""
        if self._is_root:
            values = [value, *(json.loads(stream.readline()) for stream in self._streams)]
            value = [value for value in values if value is not None]
        for stream in self._streams:
            print(json.dumps(value), file=stream, flush=True)
        line = json.dumps(value) if self._is_root else self._streams[0].readline()
        return list(json.loads(line))


class Machine:
    def __init__(self, arguments: argparse.Namespace, workload: Workload) -> None:
        self.arguments, self.directory = arguments, arguments.directory
        self.hosts: list[str] = arguments.hosts
        self.holder_index = arguments.index - arguments.schedulers
        self.worker_index = self.holder_index - len(workload.holders)
        self.worker_hosts = self.hosts[arguments.schedulers + len(workload.holders) :]
        self.output_path: Path = (arguments.output_directory or self.directory) / "output.bin"
        self.barrier = Barrier(self.hosts, arguments.index)

    def start_cluster(self, name: str, workload: Workload, stack: ExitStack) -> list[str]:
        """Start the servers of the binary `name` and seal the data. Return the reader's command."""
        arguments, directory = self.arguments, self.directory / "clusters" / name
        binary, config = arguments.binaries[name], directory / "config"
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True)
        files = None
        if arguments.index == 0:
            port = FIRST_SCHEDULER_PORT + list(arguments.binaries).index(name)
            hosts = self.hosts[: arguments.schedulers]
            options = [f"--scheduler={host}={host}:{port}" for host in hosts]
            subprocess.run([binary, "init", config, *options], check=True, capture_output=True)
            files = {path.name: path.read_text() for path in config.glob("*.toml")}
        config.mkdir(exist_ok=True)
        for file_name, text in self.barrier.exchange_values(files)[0].items():
            (config / file_name).touch(0o600)
            (config / file_name).write_text(text)

        def build_command(role: str, *options: str | Path) -> list[str]:
            return [str(x) for x in (binary, "--config", config / f"{role}.toml", *options)]

        def start_server(role: str, *options: str) -> None:
            command = build_command(role, role, "--data", directory / "data", *options)
            log = stack.enter_context((directory / "server.log").open("w"))
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).kill)

        def run_until_success(command: list[str]) -> None:
            wait_until(lambda: not subprocess.call(command, stdout=subprocess.DEVNULL), command[3])

        if self.holder_index < 0:
            start_server("scheduler", "--name", self.hosts[arguments.index])
        elif self.worker_index < 0:
            start_server("node")
            extents = workload.holders[self.holder_index].extents
            data_path = self.directory / f"dataset-{workload.seed}-{workload.dataset_bytes}.bin"
            if not data_path.exists():
                ranges = expand_selection(extents)
                write_sparse_file(data_path, workload.seed, workload.dataset_bytes, ranges)
            (directory / "extents.json").write_text(json.dumps(extents))
            source = [data_path, "--as", "dataset.bin", "--selection", directory / "extents.json"]
            command = ["publish", VERSION_NAME, *source, "--node", directory / "data"]
            run_until_success(build_command("publisher", *map(str, command)))
        self.barrier.exchange_values()
        if arguments.index == 0:
            run_until_success(build_command("publisher", "seal", VERSION_NAME))
        return build_command("reader", "get", VERSION_NAME, "--json")

    def measure_get(self, command: list[str], seed: int, worker: Worker | None) -> Result | None:
        if worker is None:
            self.barrier.exchange_values()
            self.barrier.exchange_values()
            return None
        selection_path, output = self.directory / "selection.json", self.output_path
        selection_path.write_text(json.dumps(worker.selection))
        options = ["--selection", str(selection_path), "--output", str(output)]
        command = [*shlex.split(self.arguments.worker_prefix), *command, *options]
        with (self.directory / "worker.log").open("w") as log:
            self.barrier.exchange_values()
            started_at = time.monotonic()
            process = subprocess.Popen([*command, "--timeout=120s"], stdout=log, stderr=log)
            _, status, usage = os.wait4(process.pid, 0)
            duration_s = time.monotonic() - started_at
        self.barrier.exchange_values()
        error = find_output_error(Output(output, "packed"), seed, worker.selection)
        output.unlink(missing_ok=True)
        shutil.rmtree(f"{output}.cep", ignore_errors=True)
        return {
            "duration_s": duration_s,
            "user_s": usage.ru_utime,
            "system_s": usage.ru_stime,
            "byte_count": count_bytes(expand_selection(worker.selection)),
            "error": error or (f"wait status {status}" if status else None),
        }

    def measure_control(self, byte_count: int, has_write: bool) -> Result | None:
        """Move `byte_count` into and out of each worker's machine, without TLS or hashes."""
        if self.worker_index < 0:
            self.barrier.exchange_values()
            return None
        flow_bytes, hosts = byte_count // len(PEER_DISTANCES), self.worker_hosts
        payload = memoryview(bytes(CHUNK_BYTES))

        def send_flow(distance: int) -> None:
            address = (hosts[(self.worker_index + distance) % len(hosts)], CONTROL_PORT)
            with socket.create_connection(address) as connection:
                for offset in range(0, flow_bytes, CHUNK_BYTES):
                    connection.sendall(payload[: flow_bytes - offset])

        def receive_flow(offset: int) -> None:
            buffer = memoryview(bytearray(CHUNK_BYTES))
            with server.accept()[0] as connection:
                while length := connection.recv_into(buffer, CHUNK_BYTES, socket.MSG_WAITALL):
                    if has_write:
                        offset += os.pwrite(file.fileno(), buffer[:length], offset)

        with (
            socket.create_server(("", CONTROL_PORT)) as server,
            self.output_path.open("wb") as file,
        ):
            self.barrier.exchange_values()
            started_at, before = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF)
            with ThreadPoolExecutor(2 * len(PEER_DISTANCES)) as executor:
                offsets = range(0, flow_bytes * len(PEER_DISTANCES), flow_bytes)
                flows = executor.map(send_flow, PEER_DISTANCES), executor.map(receive_flow, offsets)
                for results in flows:
                    list(results)
            os.fdatasync(file.fileno())
            duration_s = time.monotonic() - started_at
            after = resource.getrusage(resource.RUSAGE_SELF)
        self.output_path.unlink()
        return {
            "duration_s": duration_s,
            "user_s": after.ru_utime - before.ru_utime,
            "system_s": after.ru_stime - before.ru_stime,
            "byte_count": byte_count,
            "error": None,
        }

    def report_results(self, workload: Workload, system: str, result: Result | None) -> None:
        results = self.barrier.exchange_values(result)
        if self.arguments.index != 0:
            return
        gigabytes = sum(result["byte_count"] for result in results) / 1e9
        durations = [result["duration_s"] for result in results]
        summary = {
            "workload": workload.name,
            "system": system,
            "makespan_s": round(max(durations), 2),
            "p50_wait_s": round(median(durations), 2),
            "user_s_per_gb": round(sum(result["user_s"] for result in results) / gigabytes, 2),
            "system_s_per_gb": round(sum(result["system_s"] for result in results) / gigabytes, 2),
            "errors": [result["error"] for result in results if result["error"]][:3],
        }
        print(json.dumps(summary), flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("workloads", type=Path, nargs="+", help="of one scale and seed")
    add("--hosts", nargs="+", required=True, help="the schedulers, the holders, then the workers")
    add("--index", type=int, required=True, help="of this machine in --hosts")
    add("--schedulers", type=int, default=3, help="scheduler count")
    add("--binary", action="append", default=[], metavar="NAME=PATH", help="a build to measure")
    add("--control", action="append", default=[], choices=["tcp", "tcp-write"])
    add("--directory", type=Path, required=True, help="for the data, the state and the logs")
    add("--output-directory", type=Path, help="for the worker's output; default: --directory")
    add("--repeats", type=int, default=1)
    add("--worker-prefix", default="", help="a command that runs the worker, such as a profiler")
    arguments = parser.parse_args()
    arguments.binaries = dict(text.split("=", 1) for text in arguments.binary)
    return arguments


def main() -> None:
    arguments = parse_arguments()
    workloads = [load_workload(path) for path in arguments.workloads]
    if any(workload.holders != workloads[0].holders for workload in workloads):
        sys.exit("the workloads have different holders; generate them with one scale and seed")
    machine = Machine(arguments, workloads[0])
    with ExitStack() as stack:
        commands = {x: machine.start_cluster(x, workloads[0], stack) for x in arguments.binaries}
        for workload in workloads * arguments.repeats:
            workers = workload.workers[: len(machine.worker_hosts)]
            worker = dict(enumerate(workers)).get(machine.worker_index)
            largest_bytes = max(count_bytes(expand_selection(x.selection)) for x in workers)
            for name in arguments.control:
                result = machine.measure_control(largest_bytes, has_write=name == "tcp-write")
                machine.report_results(workload, name, result)
            for name, command in commands.items():
                result = machine.measure_get(command, workload.seed, worker)
                machine.report_results(workload, name, result)


if __name__ == "__main__":
    main()

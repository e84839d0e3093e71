#!/usr/bin/env python3
"""Run one machine's part of a workload with shared hosts, and record where its time goes.

The host list names three schedulers, then the workload's holders, then its hosts. See README.md.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "testbed"))

from bound import merge_selections
from content import write_sparse_file
from hardware import measure_network, measure_outputs, serve_network
from tasks import SmallReader, TaskSet
from usage import Sampler, sleep_until
from workload import Holder, Worker, Workload, count_bytes, expand_selection, load_workload

SCHEDULER_COUNT = 3
PEER_PORT = 8000
VERSION_NAME = "fleet@v1"
FAILED_HOLDER_INTERVAL, FAILED_HOST_INTERVAL = 50, 100
SERVER_OUTAGE_S = 10


@dataclass(frozen=True)
class Machine:
    arguments: argparse.Namespace
    names: list[str]
    workload: Workload

    @property
    def holder(self) -> Holder | None:
        index = self.arguments.index - SCHEDULER_COUNT
        return self.workload.holders[index] if 0 <= index < len(self.workload.holders) else None

    @property
    def workers(self) -> list[Worker]:
        index = self.arguments.index - SCHEDULER_COUNT - len(self.workload.holders)
        host_id = self.workload.hosts[index].id if index >= 0 else None
        return [worker for worker in self.workload.workers if host_id and worker.host == host_id]

    @property
    def role(self) -> str:
        return "holder" if self.holder else "host" if self.workers else "scheduler"

    @property
    def directory(self) -> Path:
        return Path(self.arguments.data_directory)

    def build_command(self, role: str, *arguments: object) -> list[str]:
        configuration_path = self.arguments.config_directory / f"{role}.toml"
        return [str(x) for x in (self.arguments.binary, "--config", configuration_path, *arguments)]

    def format_listen_option(self, port_index: int) -> str:
        return f"--listen={self.names[self.arguments.index]}:{PEER_PORT + port_index}"

    def start_service(self) -> None:
        """Start this machine's scheduler, node or agent, which outlives this script."""
        data_option = f"--data={self.directory / 'state'}"
        if self.role == "scheduler":
            name = f"scheduler-{self.arguments.index}"
            command = self.build_command("scheduler", "scheduler", "--name", name, data_option)
        elif self.role == "holder":
            command = self.build_command("node", "node", data_option, self.format_listen_option(0))
        else:
            command = self.build_command("reader", "agent", self.format_listen_option(0))
        with (self.directory / "service.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        (self.directory / "pid").write_text(str(process.pid))

    def kill_service(self) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.kill(int((self.directory / "pid").read_text()), signal.SIGKILL)

    def is_fault_target(self) -> bool:
        """Return whether this is the leader, or among 2% of the holders or 1% of the hosts."""
        index: int = self.arguments.index
        if self.role != "scheduler":
            return index % (FAILED_HOLDER_INTERVAL if self.holder else FAILED_HOST_INTERVAL) == 25
        status = subprocess.check_output(self.build_command("reader", "status", "--json"))
        return bool(json.loads(status)["leader"] == f"scheduler-{index}")

    def write_record(self, name: str, record: dict[str, Any]) -> None:
        record = {"index": self.arguments.index, "role": self.role, **record}
        record["core_count"] = os.cpu_count()
        path = self.arguments.output_directory / f"{name}.json"
        path.write_text(json.dumps(record, separators=(",", ":")))


def publish_data(machine: Machine) -> None:
    """Start a scheduler, or start a node and publish its extents."""
    if machine.role != "host":
        machine.start_service()
    if holder := machine.holder:
        workload, directory = machine.workload, machine.directory
        path, selection_path = directory / "dataset.bin", directory / "extents.json"
        ranges = expand_selection(holder.extents)
        write_sparse_file(path, workload.seed, workload.dataset_bytes, ranges)
        selection_path.write_text(json.dumps(holder.extents))
        options = ("--node", directory / "state", "--selection", selection_path)
        command = machine.build_command("publisher", "publish", VERSION_NAME, path, *options)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def calibrate_machine(machine: Machine) -> None:
    """Measure plain TCP between all machines at once, and then plain writes of a host's outputs."""
    arguments, workers = machine.arguments, machine.workers
    if machine.role == "scheduler":
        return
    serve_network()
    sleep_until(arguments.start_time)
    sources = machine.names[SCHEDULER_COUNT:] if workers else []
    record: dict[str, Any] = measure_network(sources, arguments.duration_s)
    sizes = [count_bytes(expand_selection(worker.selection)) for worker in workers]
    record |= measure_outputs(machine.directory / "outputs", sizes)
    record |= {"output_bytes": sum(sizes), "distinct_bytes": count_bytes(merge_selections(workers))}
    machine.write_record("calibration", record)


def restart_service(machine: Machine) -> None:
    """Empty the cache of a node or an agent, so that runs are independent."""
    if machine.role != "scheduler":
        machine.kill_service()
        time.sleep(1)
        shutil.rmtree(machine.directory / "state" / "cache", ignore_errors=True)
        machine.start_service()


def interrupt_server(machine: Machine, fault_time: float) -> None:
    sleep_until(fault_time)
    machine.kill_service()
    time.sleep(SERVER_OUTAGE_S)
    machine.start_service()


def run_workload(machine: Machine) -> None:
    """Run a host's tasks, and sample the machine. Outputs are checked after the common end."""
    arguments, workers, directory = (
        machine.arguments,
        machine.workers,
        machine.directory / "outputs",
    )
    end_time = arguments.start_time + arguments.duration_s
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    command = machine.build_command("reader", "get", VERSION_NAME)
    tasks = TaskSet(directory, arguments.start_time)
    for index, worker in enumerate(workers):
        tasks.add_task(worker, [*command, machine.format_listen_option(index + 1)])
    small_reader = SmallReader(command, machine.workload)
    sampler = Sampler(arguments.start_time, machine.directory / "pid", tasks.count_states)
    has_fault = arguments.fault_at_s is not None and machine.is_fault_target()
    fault_time = arguments.start_time + arguments.fault_at_s if has_fault else end_time
    sleep_until(arguments.start_time)
    sampler.start()
    if workers:
        small_reader.start()
        tasks.run_tasks(fault_time)
        if has_fault:
            machine.kill_service()
        small_reader.stop()
    elif has_fault:
        threading.Thread(target=interrupt_server, args=(machine, fault_time)).start()
    sleep_until(end_time)
    record = {**sampler.stop(), "small_reads_s": small_reader.durations_s}
    if workers and has_fault:
        record["role"] = "failed host"
    machine.write_record(arguments.label, record | tasks.check_outputs(machine.workload.seed))


ACTIONS: dict[str, Callable[[Machine], None]] = {
    "publish": publish_data,
    "start": Machine.start_service,
    "restart": restart_service,
    "calibrate": calibrate_machine,
    "run": run_workload,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("action", choices=ACTIONS, help="`start` starts the machine's scheduler, node or agent")
    add("--hosts", type=Path, required=True, help="a file with one host name per line")
    add("--index", type=int, required=True, help="of this machine in that file")
    add("--workload", type=Path, required=True)
    add("--binary", type=Path, required=True)
    add("--config-directory", type=Path, required=True)
    add("--data-directory", type=Path, required=True)
    add("--output-directory", type=Path, required=True)
    add("--start-time", type=float, default=time.time(), help="in seconds since the Unix epoch")
    add("--duration-s", type=float, default=10)
    add("--fault-at-s", type=float, help="kill the leader, 2%% of the holders and 1%% of the hosts")
    add("--label", default="run", help="the name of the record")
    arguments = parser.parse_args()
    names, workload = arguments.hosts.read_text().split(), load_workload(arguments.workload)
    if len(names) != (count := SCHEDULER_COUNT + len(workload.holders) + len(workload.hosts)):
        parser.error(f"{arguments.hosts} has {len(names)} names, expected {count}")
    for directory in (arguments.data_directory, arguments.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    ACTIONS[arguments.action](Machine(arguments, names, workload))


if __name__ == "__main__":
    main()

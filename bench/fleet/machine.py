#!/usr/bin/env python3
"""Run one machine's part of workloads with shared hosts, and record where its time goes.

The host list names three schedulers, then the workload's holders, then its hosts. See README.md.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import json
import os
import threading
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "testbed"))

import numpy as np

from barrier import Barrier, BarrierServer
from hardware import measure_network, measure_outputs, serve_network
from services import SCHEDULER_COUNT, VERSION_NAME, Machine, Trial
from small_reads import SmallReader
from tasks import TaskSet
from usage import Sampler, sleep_until
from workload import count_bytes, expand_selection, merge_ranges

SERVER_OUTAGE_S = STATUS_INTERVAL_S = CALIBRATION_S = 10
AGENT_START_S = 2

Record = dict[str, Any]


def calibrate_machine(machine: Machine, names: list[str], barrier: Barrier) -> Record:
    """Measure plain TCP between all machines at once, and then plain writes of a host's outputs."""
    serve_network()
    sleep_until(barrier.wait_for_machines())
    record = measure_network(names[SCHEDULER_COUNT:] if machine.workers else [], CALIBRATION_S)
    sizes = [count_bytes(expand_selection(worker.selection)) for worker in machine.workers]
    record |= measure_outputs(machine.directory / "control", sizes)
    return record | {"output_bytes": sum(sizes)}


def start_cluster(machine: Machine, barrier: Barrier) -> None:
    """Start all services, and publish and seal the version."""
    barrier.wait_for_machines()
    if machine.role != "host":
        machine.start_service()
    if machine.holder:
        machine.publish_extents()
    barrier.wait_for_machines()
    if machine.index == 0:
        machine.seal_version()
    if machine.role == "host":
        machine.start_service()
        time.sleep(AGENT_START_S)


def interrupt_server(machine: Machine, fault_time: float) -> None:
    sleep_until(fault_time)
    machine.kill_service()
    if not (machine.holder and machine.trial.fault == "loss"):
        time.sleep(SERVER_OUTAGE_S)
        machine.start_service()


def record_statuses(machine: Machine, is_stopped: threading.Event, statuses: list[Any]) -> None:
    """Append the duration of each `cep status`, and the leader that it names."""
    while not is_stopped.wait(STATUS_INTERVAL_S):
        call_time = time.monotonic()
        leader = machine.get_status().get("leader")
        statuses.append([round(time.monotonic() - call_time, 2), leader])


def run_workload(machine: Machine, arguments: argparse.Namespace, barrier: Barrier) -> Record:
    """Run a host's tasks, and sample the machine. Outputs are checked once all hosts have ended."""
    directory, lost_ranges = machine.directory / "outputs", machine.compute_lost_ranges()
    directory.mkdir()
    command = machine.build_command("reader", "get", VERSION_NAME)
    tasks = TaskSet(directory, lost_ranges)
    for index, worker in enumerate(machine.workers):
        tasks.add_task(worker, [*command, machine.format_listen_option(index + 1)])
    small_reader = SmallReader(command, machine.workload, lost_ranges)
    has_fault, is_stopped = machine.is_fault_target(), threading.Event()
    statuses: list[Any] = []

    start_time = barrier.wait_for_machines()
    end_time = start_time + (arguments.fault_at_s if has_fault else arguments.timeout_s)
    sampler = Sampler(start_time, machine.directory / "pid", tasks.count_states)
    sleep_until(start_time)
    sampler.start()
    if machine.index == 0:
        threading.Thread(target=record_statuses, args=(machine, is_stopped, statuses)).start()
    if machine.workers:
        small_reader.start()
        tasks.run_tasks(start_time, end_time)
        small_reader.request_stop()
        if has_fault:
            machine.kill_service()
    elif has_fault:
        interrupt_server(machine, end_time)
    record: Record = {"small_reads": small_reader.collect_reads()}
    barrier.wait_for_machines()

    is_stopped.set()
    record |= sampler.stop() | machine.describe_service() | {"statuses": statuses}
    machine.kill_service()
    if machine.workers:
        ranges = [expand_selection(worker.selection) for worker in machine.workers]
        record["distinct_bytes"] = count_bytes(merge_ranges(np.concatenate(ranges)))
        record["output_bytes"] = sum(map(count_bytes, ranges))
        record["role"] = "failed host" if has_fault else "host"
    return record | tasks.check_outputs(machine.workload.seed)


def write_record(machine: Machine, path: Path, record: Record) -> None:
    record = {"index": machine.index, "role": machine.role, "core_count": os.cpu_count(), **record}
    path.with_name(f"{path.name}.json").write_text(json.dumps(record, separators=(",", ":")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("trials", nargs="+", type=Trial.parse_argument, metavar="LABEL,BINARY,WORKLOAD[,FAULT]")
    add("--hosts", type=Path, required=True, help="a file with one host name per line")
    add("--index", type=int, required=True, help="of this machine in that file")
    add("--config-directory", type=Path, required=True)
    add("--data-directory", type=Path, required=True)
    add("--output-directory", type=Path, required=True)
    add("--calibrate", action="store_true", help="first measure the hardware's limits")
    add("--timeout-s", type=float, default=150, help="end a trial's tasks after this time")
    add("--fault-at-s", type=float, default=12, help="the time of a trial's FAULT")
    arguments = parser.parse_args()
    names, directory = arguments.hosts.read_text().split(), arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    if arguments.index == 0:
        BarrierServer(len(names))
    barrier = Barrier(names[0])
    if arguments.calibrate:
        machine = Machine(arguments, names, arguments.trials[0])
        write_record(machine, directory / "calibration", calibrate_machine(machine, names, barrier))
    for trial in arguments.trials:
        machine = Machine(arguments, names, trial)
        try:
            start_cluster(machine, barrier)
            write_record(
                machine, directory / trial.label, run_workload(machine, arguments, barrier)
            )
        finally:
            machine.kill_service()
    # The first machine runs the barrier, so it ends last.
    sleep_until(barrier.wait_for_machines() + (arguments.index == 0))


if __name__ == "__main__":
    main()

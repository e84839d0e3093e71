"""One machine's role in a trial, and its scheduler, node or agent."""

from __future__ import annotations

import argparse
import json
import re
import shutil
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from content import write_sparse_file
from workload import Ranges, expand_selection, load_workload, subtract_ranges

SCHEDULER_COUNT = 3
PEER_PORT = 8000
VERSION_NAME = "fleet@v1"
FAILED_HOLDER_INTERVAL, FAILED_HOST_INTERVAL = 50, 100
FAULTS = ("none", "restart", "loss")


@dataclass(frozen=True)
class Trial:
    label: str
    binary: str
    workload_path: str
    fault: str = "none"

    @classmethod
    def parse_argument(cls, text: str) -> Trial:
        trial = cls(*text.split(","))
        if trial.fault not in FAULTS:
            raise argparse.ArgumentTypeError(f"fault is {trial.fault!r}, expected one of {FAULTS}")
        return trial


def is_failing_index(machine_index: int, interval: int) -> bool:
    return machine_index % interval == 25


class Machine:
    """Starts with empty state and caches, so that trials are independent."""

    def __init__(self, arguments: argparse.Namespace, names: list[str], trial: Trial) -> None:
        self.trial, self.workload = trial, load_workload(Path(trial.workload_path))
        holders, hosts = self.workload.holders, self.workload.hosts
        if len(names) != (count := SCHEDULER_COUNT + len(holders) + len(hosts)):
            raise SystemExit(f"{arguments.hosts} has {len(names)} names, expected {count}")
        self.index: int = arguments.index
        self._name = names[self.index]
        holder_index = self.index - SCHEDULER_COUNT
        self.holder = holders[holder_index] if 0 <= holder_index < len(holders) else None
        host_id = hosts[holder_index - len(holders)].id if holder_index >= len(holders) else None
        self.workers = [w for w in self.workload.workers if host_id and w.host == host_id]
        self.role = "holder" if self.holder else "host" if self.workers else "scheduler"
        self.directory: Path = arguments.data_directory / "trial"
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.copytree(arguments.config_directory, self.directory / "config")
        self._process: subprocess.Popen[bytes] | None = None

    def build_command(self, role: str, *arguments: object) -> list[str]:
        configuration_path = self.directory / "config" / f"{role}.toml"
        return [str(x) for x in (self.trial.binary, "--config", configuration_path, *arguments)]

    def format_listen_option(self, port_index: int) -> str:
        return f"--listen={self._name}:{PEER_PORT + port_index}"

    def start_service(self) -> None:
        data_option = f"--data={self.directory / 'state'}"
        if self.role == "scheduler":
            name = f"scheduler-{self.index}"
            command = self.build_command("scheduler", "scheduler", "--name", name, data_option)
        elif self.role == "holder":
            command = self.build_command("node", "node", data_option, self.format_listen_option(0))
        else:
            command = self.build_command("reader", "agent", self.format_listen_option(0))
        with (self.directory / "service.log").open("a") as log:
            self._process = subprocess.Popen(command, stdout=log, stderr=log)
        (self.directory / "pid").write_text(str(self._process.pid))

    def kill_service(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    def publish_extents(self) -> None:
        assert self.holder
        path, selection_path = self.directory / "dataset.bin", self.directory / "extents.json"
        ranges = expand_selection(self.holder.extents)
        write_sparse_file(path, self.workload.seed, self.workload.dataset_bytes, ranges)
        selection_path.write_text(json.dumps(self.holder.extents))
        options = ("--node", self.directory / "state", "--selection", selection_path)
        command = self.build_command("publisher", "publish", VERSION_NAME, path, *options)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def seal_version(self) -> None:
        command = self.build_command("publisher", "seal", VERSION_NAME)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def get_status(self) -> dict[str, Any]:
        """Return the cluster's status, which is empty if the command fails."""
        command = self.build_command("reader", "status", "--json")
        return dict(json.loads(subprocess.run(command, capture_output=True).stdout or "{}"))

    def is_fault_target(self) -> bool:
        """Return whether this is the leader, or among 2% of the holders or 1% of the hosts."""
        if self.trial.fault == "none":
            return False
        if self.role == "scheduler":
            return self.get_status().get("leader") == f"scheduler-{self.index}"
        interval = FAILED_HOLDER_INTERVAL if self.holder else FAILED_HOST_INTERVAL
        return is_failing_index(self.index, interval)

    def compute_lost_ranges(self) -> Ranges:
        """Return the bytes that only the holders that stay down have."""
        if self.trial.fault != "loss":
            return np.empty((0, 2), dtype=np.int64)
        extents: dict[bool, list[list[int]]] = {False: [], True: []}
        for index, holder in enumerate(self.workload.holders, SCHEDULER_COUNT):
            extents[is_failing_index(index, FAILED_HOLDER_INTERVAL)] += holder.extents
        return subtract_ranges(expand_selection(extents[True]), expand_selection(extents[False]))

    def describe_service(self) -> dict[str, Any]:
        path = Path("/proc", (self.directory / "pid").read_text(), "status")
        peak = re.search(r"VmHWM:\s+(\d+)", path.read_text() if path.exists() else "")
        lines = (self.directory / "service.log").read_text().splitlines()
        lines = [line for line in lines if re.search("WARN|ERROR|panic", line)]
        warnings = Counter(re.sub(r"\d+", "0", line[28:160]) for line in lines)
        return {"peak_mb": peak and int(peak[1]) >> 10, "warnings": dict(warnings.most_common(4))}

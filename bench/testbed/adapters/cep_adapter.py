"""cep with its default settings: three scheduler replicas and mutual TLS.

cep is given addresses, each host's rack, each holder's own extents and each worker's own selection.
It is not given link rates, arrival times or faults. The start of each worker process is timed.

Options: `binary=PATH` selects the executable, `linger=DURATION` makes workers relay after their
completion, `locations=false` omits the racks, `cache=SIZE` is the holders' `--cache-size`, and
`window=SHARE` makes each worker an ordered stream whose window is that share of its request.
`agent=false` starts no agent on shared hosts.
"""

from __future__ import annotations

import json
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from interface import Adapter, Command, Output, wait_until
from workload import Holder, SharedHost, Worker, count_bytes, expand_selection, group_workers

SCHEDULER_HOSTS = ("scheduler-0", "scheduler-1", "scheduler-2")
OPERATOR_HOST = "operator"
SCHEDULER_PORT, HOLDER_PORT = 7000, 7100
VERSION_NAME = "testbed@v1"
FILE_NAME = "dataset.bin"
PUBLISH_TIMEOUT_S = 120
STATUS_TIMEOUT_S = 3
MIN_WINDOW_BYTES = 256 << 10
RECEIVED_BYTES_PATTERN = re.compile(r'"received_bytes":(\d+)[,}]')
DEFAULT_OPTIONS = {
    "agent": "true",
    "binary": str(Path(__file__).resolve().parents[3] / "target" / "release" / "cep"),
    "cache": "",
    "linger": "0",
    "locations": "true",
    "window": "",
}


class CepAdapter(Adapter):
    service_hosts = (*SCHEDULER_HOSTS, OPERATOR_HOST)

    def set_up(self) -> None:
        context, workload = self.context, self.context.workload
        if unknown_keys := context.options.keys() - DEFAULT_OPTIONS.keys():
            raise ValueError(f"unknown options {sorted(unknown_keys)}")
        options = {**DEFAULT_OPTIONS, **context.options}
        self._binary, self._linger = Path(options["binary"]).resolve(), options["linger"]
        for key in ("agent", "locations"):
            if options[key] not in ("true", "false"):
                raise ValueError(f"expected {key}=true or false, got {options[key]!r}")
        self._has_agents = options["agent"] == "true"
        self._racks = {w.id: owner.rack for owner, group in group_workers(workload) for w in group}
        self._has_locations = options["locations"] == "true"
        self._window_share = float(options["window"]) if options["window"] else None
        self._cache_options = ["--cache-size", options["cache"]] if options["cache"] else []
        if not self._binary.is_file():
            raise FileNotFoundError(f"{self._binary} does not exist; run `cargo build --release`")
        self._config_directory = context.run_directory / "cluster"
        self._output_paths = {
            worker.id: str(context.get_directory(worker.id) / "output.bin")
            for worker in workload.workers
        }
        self._requested_bytes = {
            worker.id: count_bytes(expand_selection(worker.selection))
            for worker in workload.workers
        }
        command: list[str | Path] = [self._binary, "init", self._config_directory]
        for host in SCHEDULER_HOSTS:
            address = context.network.get_address(host)
            command += ["--scheduler", f"{host}={address}:{SCHEDULER_PORT}"]
        context.network.run_command(OPERATOR_HOST, command)
        for holder in workload.holders:
            self._get_selection_path(holder.id).write_text(json.dumps(holder.extents))
        for worker in workload.workers:
            self._get_selection_path(worker.id).write_text(json.dumps(worker.selection))

    def publish(self) -> None:
        workload = self.context.workload
        wait_until(lambda: self.find_leader() is not None, "a scheduler leader")
        holders = [holder for holder in workload.holders if holder.extents]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            list(executor.map(self._publish_holder, holders))
        command = self._build_command(
            "publisher", "seal", VERSION_NAME, "--expect-bytes", str(workload.dataset_bytes)
        )
        self.context.network.run_command(OPERATOR_HOST, command)

    def get_service_command(self, host: str) -> Command | None:
        if host == OPERATOR_HOST:
            return None
        data_directory = self._get_data_directory(host)
        return self._build_command(
            "scheduler", "scheduler", "--name", host, "--data", data_directory
        )

    def get_holder_command(self, holder: Holder) -> Command:
        address = f"{self.context.network.get_address(holder.id)}:{HOLDER_PORT}"
        data_directory = self._get_data_directory(holder.id)
        return [
            *self._build_location_prefix(holder.rack),
            *self._build_command("node", "node", "--data", data_directory, "--listen", address),
            *self._cache_options,
        ]

    def get_shared_host_command(self, host: SharedHost) -> Command | None:
        command = [*self._build_location_prefix(host.rack), *self._build_command("reader", "agent")]
        return command if self._has_agents else None

    def get_worker_command(self, worker: Worker) -> Command:
        command = [
            *self._build_location_prefix(self._racks[worker.id]),
            *(["env", f"CEP_JOB={worker.job}"] if worker.job else []),
            *self._build_command("reader", "get", VERSION_NAME),
            *("--selection", self._get_selection_path(worker.id)),
            *("--json", "--linger", self._linger),
        ]
        output_path = self._output_paths[worker.id]
        if self._window_share is None:
            return [*command, "--output", output_path]
        window_bytes = int(self._window_share * self._requested_bytes[worker.id])
        return [
            *("sh", "-c", 'exec "$@" > "$0"', output_path, *command),
            *("--output", "-", "--window", str(max(window_bytes, MIN_WINDOW_BYTES))),
        ]

    def get_worker_output(self, worker: Worker) -> Output:
        return Output(Path(self._output_paths[worker.id]), "packed")

    def is_worker_complete(self, worker: Worker) -> bool:
        """A download appears by an atomic rename, and a stream grows to its final size."""
        path = self._output_paths[worker.id]
        return os.access(path, os.F_OK) and (
            self._window_share is None or os.stat(path).st_size == self._requested_bytes[worker.id]
        )

    def parse_received_bytes(self, log_tail: str) -> int | None:
        counts = RECEIVED_BYTES_PATTERN.findall(log_tail)
        return int(counts[-1]) if counts else None

    def find_leader(self) -> str | None:
        command = self._build_command("reader", "status", "--json")
        try:
            output = self.context.network.run_command(OPERATOR_HOST, command, STATUS_TIMEOUT_S)
        except subprocess.SubprocessError:
            return None
        leader: str | None = json.loads(output)["leader"]
        return leader

    def _publish_holder(self, holder: Holder) -> None:
        """Publish the holder's extents, and retry while its node process is still starting."""
        command = [
            *self._build_command("publisher", "publish", VERSION_NAME),
            *(self.context.get_data_path(holder), "--as", FILE_NAME),
            *("--node", self._get_data_directory(holder.id)),
            *("--selection", self._get_selection_path(holder.id)),
        ]
        deadline = time.monotonic() + PUBLISH_TIMEOUT_S
        while True:
            with self.context.network.enter_host(holder.id):
                result = subprocess.run(
                    command, capture_output=True, text=True, timeout=PUBLISH_TIMEOUT_S
                )
            if result.returncode == 0:
                return
            if time.monotonic() > deadline:
                raise RuntimeError(f"publish on {holder.id} failed: {result.stderr.strip()}")
            time.sleep(0.2)

    def _build_command(self, role: str, *arguments: str | Path) -> list[str | Path]:
        return [self._binary, "--config", self._config_directory / f"{role}.toml", *arguments]

    def _build_location_prefix(self, rack: str | None) -> list[str]:
        """Use the environment variable, which binaries without `--location` ignore."""
        return ["env", f"CEP_LOCATION={rack}"] if rack and self._has_locations else []

    def _get_data_directory(self, host: str) -> Path:
        return self.context.get_directory(host) / "data"

    def _get_selection_path(self, host: str) -> Path:
        return self.context.get_directory(host) / "selection.json"

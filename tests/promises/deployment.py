"""The processes under test. Each scheduler, node and host of clients has a network namespace."""

import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness.file_tree import unmount
from harness.recorder import BINARY, Cluster, Host, run_shell, wait_until
from records import Fault, RecordFile

NODES = [f"node-{index}" for index in range(5)]
METRICS_PORT = 9000
# The value of `CEP_AGENT` on each host of clients. Empty uses the running agent.
CLIENT_HOSTS = {"direct-host": "off", "agent-host": ""}
# The directory and the options of each mount of such a host.
MOUNT_OPTIONS = {"mount": ["--wait-for-holders=0"], "waiting-mount": []}


class Deployment:
    """Three schedulers, the nodes, an agent, and mounts and a gateway on each host of clients."""

    def __init__(self, record_directory: Path) -> None:
        self.record_directory = record_directory
        self.records = RecordFile(record_directory / "operator.jsonl")
        self.has_ended = threading.Event()
        scheduler_hosts = [Host() for _ in range(3)]
        self.cluster = Cluster(
            scheduler_hosts=scheduler_hosts, scheduler_options=[f"--http=0.0.0.0:{METRICS_PORT}"]
        )
        self.directory: Path = self.cluster.directory
        self.schedulers: list[str] = self.cluster.schedulers
        self.hosts = dict(zip(self.schedulers, scheduler_hosts, strict=True))
        self.hosts |= {name: Host() for name in [*NODES, *CLIENT_HOSTS]}
        self.reader_config = self.cluster.config.with_name("reader.toml")
        self.file_servers: dict[str, list[subprocess.Popen[str]]] = {x: [] for x in CLIENT_HOSTS}
        for name in NODES:
            options = ["--upload-limit=30MB", "--cache-size=64MiB", "--cache-memory=32MiB"]
            self.cluster.add_holder(name, *options, prefix=self.hosts[name].prefix)
        # The cache is smaller than the data, so it evicts.
        agent_command = [BINARY, "agent", "--config", self.reader_config, "--cache-memory=32MiB"]
        self.cluster.commands["agent"] = [*self.hosts["agent-host"].prefix, *agent_command]
        self.cluster.start_server("agent")
        sockets = Path(f"/proc/{self.hosts['agent-host'].process.pid}/net/unix")
        wait_until(lambda: "cep-agent/" in sockets.read_text(), "agent")

    def start_on_host(self, host: str, name: str, *command: object) -> subprocess.Popen[str]:
        variables = {
            "CEP_AGENT": CLIENT_HOSTS[host],
            "CEP_BINARY": str(BINARY),
            "CEP_CONFIG": str(self.reader_config),
            "AWS_EC2_METADATA_DISABLED": "true",
            "OPENBLAS_NUM_THREADS": "1",
        }
        with open(self.record_directory / f"{host}-{name}.log", "ab") as log:
            return subprocess.Popen(
                [*self.hosts[host].prefix, *map(str, command)],
                env=os.environ | variables,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )

    def start_file_server(
        self, host: str, subcommand: str, *arguments: object, log_name: str = ""
    ) -> dict[str, str]:
        """Starts `cep mount` or `cep gateway`, and returns the fields of its JSON line."""
        command = [BINARY, subcommand, "--memory=128MiB", *arguments]
        process = self.start_on_host(host, log_name or subcommand, *command)
        self.file_servers[host].append(process)
        assert process.stdout
        fields: dict[str, str] = json.loads(process.stdout.readline())
        return fields

    def start_clients(self, host: str, groups: list[str], seed: int) -> list[subprocess.Popen[str]]:
        """Starts one process of `client.py` for each of `groups`."""
        directory = self.directory / host
        for name, options in MOUNT_OPTIONS.items():
            (directory / name).mkdir(parents=True)
            self.start_file_server(host, "mount", directory / name, *options, log_name=name)
        (directory / "waiting-mount.log").symlink_to(
            (self.record_directory / f"{host}-waiting-mount.log").resolve()
        )
        (directory / "gateway.json").write_text(json.dumps(self.start_file_server(host, "gateway")))
        command = [sys.executable, "-B", Path(__file__).with_name("client.py")]
        command += [self.record_directory, directory, str(seed)]
        return [self.start_on_host(host, f"{group}-client", *command, group) for group in groups]

    def send_signal(self, target: str, number: signal.Signals) -> None:
        for process in self.file_servers.get(target) or [self.cluster.processes[target]]:
            process.send_signal(number)

    def inject_fault(self, fault: Fault) -> None:
        if fault.action == "isolate":
            run_shell(f"ip link set {self.hosts[fault.target].device} nomaster")
        else:
            signals = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}
            self.send_signal(fault.target, signals[fault.action])

    def undo_fault(self, fault: Fault) -> None:
        if fault.action == "isolate":
            run_shell(f"ip link set {self.hosts[fault.target].device} master br0")
        elif fault.action == "pause":
            self.send_signal(fault.target, signal.SIGCONT)
        else:
            self.cluster.processes[fault.target].wait()
            self.cluster.start_server(fault.target)
        fault.end_s = time.monotonic()
        self.records.append_record(fault)

    def count_bytes_below_target(self) -> int | None:
        """Returns None while the leader does not know."""
        versions = self.cluster.get_status().get("versions") or []
        counts = [version["below_target_bytes"] for version in versions if version["target_copies"]]
        return sum(counts) if counts and None not in counts else None

    def list_crashes(self) -> list[str]:
        """Describes each server that has exited, and each log that has a panic."""
        processes = itertools.chain(self.cluster.processes.values(), *self.file_servers.values())
        crashes = [f"{x.args!r} has exited with {x.returncode}" for x in processes if x.poll()]
        logs = [*self.directory.glob("*.log"), *self.record_directory.glob("*.log")]
        return crashes + [f"{x.name} has a panic" for x in logs if b"panicked" in x.read_bytes()]

    def stop_file_servers(self) -> None:
        for host, name in itertools.product(self.file_servers, MOUNT_OPTIONS):
            unmount(self.directory / host / name)
        for process in itertools.chain(*self.file_servers.values()):
            process.terminate()
            process.wait(30)

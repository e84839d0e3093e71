"""A cluster whose scheduler replicas can be copied, restored, moved and upgraded. Needs root."""

import atexit
import json
import os
import selectors
import shutil
import subprocess
import tempfile
import threading
import urllib.request
from pathlib import Path

from harness import recorder
from harness.recorder import wait_until

RAFT_PORT, HTTP_PORT = 7400, 9470


def get_old_binary():
    return Path(os.environ["CEP_OLD_BINARY"]).resolve()


def wait_for_acknowledgement(run):
    """Return the request ID of `run` once a leader has acknowledged it."""
    wait_until(lambda: any(x.get("event") == "acknowledged" for x in run.events), "acknowledgement")
    return run.events[0]["request_id"]


class SchedulerCluster(recorder.Cluster):
    """With `has_hosts`, each scheduler has a network namespace of its own in `hosts`."""

    def __init__(self, scheduler_count=3, options=(), has_hosts=False, is_started=True):
        os.environ.update(TOKIO_WORKER_THREADS="2", RAYON_NUM_THREADS="2")
        self.directory = Path(tempfile.mkdtemp(prefix="cep-scheduler-"))
        self.commands, self.processes, self.runs = {}, {}, []
        self.selector = selectors.EpollSelector()
        atexit.register(self.stop_processes)
        threading.Thread(target=self._record_events, daemon=True).start()
        self.config = self.directory / "config" / "publisher.toml"
        self.scheduler_config = self.config.with_name("scheduler.toml")
        self.schedulers = [f"scheduler-{index}" for index in range(scheduler_count)]
        self.hosts = {name: recorder.Host() for name in self.schedulers if has_hosts}
        self.addresses, self.http_addresses = {}, {}
        for index, name in enumerate(self.schedulers):
            ip = self.hosts[name].address if has_hosts else recorder.BRIDGE_ADDRESS
            self.addresses[name] = f"{ip}:{RAFT_PORT + index}"
            self.http_addresses[name] = f"{ip}:{HTTP_PORT + index}"
            command = [*(self.hosts[name].prefix if has_hosts else ()), recorder.BINARY, "scheduler"]
            command += ["--name", name, "--data", self.directory / name, "--config", self.scheduler_config]
            self.commands[name] = [str(x) for x in (*command, "--http", self.http_addresses[name], *options)]
        replicas = [f"--scheduler={name}={address}" for name, address in self.addresses.items()]
        command = [recorder.BINARY, "init", self.config.parent, *replicas]
        subprocess.run(command, check=True, capture_output=True)
        if is_started:
            self.start_schedulers()

    def is_ready(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(f"http://{self.http_addresses[name]}/ready", timeout=2).status == 200
        except OSError:
            return False

    def wait_until_ready(self, names=None, timeout_s=60):
        for name in names or self.schedulers:
            wait_until(lambda name=name: self.is_ready(name), f"status 200 from /ready of {name}", timeout_s)

    def start_schedulers(self):
        for name in self.schedulers:
            self.start_server(name)
        self.wait_until_ready()

    def kill_schedulers(self):
        for name in self.schedulers:
            self.kill_server(name)

    def wait_for_nodes(self, *names):
        def list_live_nodes():
            return {node["name"] for node in self.get_status().get("nodes") or [] if node["is_alive"]}

        wait_until(lambda: set(names) <= list_live_nodes(), f"attachment of {names}")

    def get_node_id(self, name):
        return next(node["id"] for node in self.get_status()["nodes"] if node["name"] == name)

    def get_replica_states(self):
        return {x["name"]: (x["state"], x["term"], x["applied_index"]) for x in self.get_status()["schedulers"]}

    def copy_files(self, name, label, files=("identity", "log", "snapshot")):
        """Copy `files` of the replica `name`, in this order, into its backup `label`."""
        target = self.directory / f"{name}.{label}"
        target.mkdir(exist_ok=True)
        for file in files:
            if (self.directory / name / file).exists():
                shutil.copy(self.directory / name / file, target)

    def empty_directory(self, name):
        shutil.rmtree(self.directory / name, ignore_errors=True)

    def restore_directory(self, name, label):
        self.empty_directory(name)
        shutil.copytree(self.directory / f"{name}.{label}", self.directory / name)

    def create_backups(self, label):
        for name in self.schedulers:
            self.copy_files(name, label)

    def restore_backups(self, label):
        self.kill_schedulers()
        for name in self.schedulers:
            self.restore_directory(name, label)
        self.start_schedulers()

    def switch_binary(self, binary):
        """Use `binary` for every later command and start."""
        for name, command in self.commands.items():
            self.commands[name] = [str(binary) if x == str(recorder.BINARY) else x for x in command]
        recorder.BINARY = binary

    def run_operator_command(self, *arguments):
        command = [str(x) for x in (recorder.BINARY, "--config", self.scheduler_config, *arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def start_command(self, *arguments, prefix=()):
        command = [str(x) for x in (*prefix, recorder.BINARY, "--config", self.config, *arguments)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def send_signals(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def change_address(self, name, address):
        """Write the new `address` of the replica `name` into every configuration file."""
        for path in self.config.parent.glob("*.toml"):
            path.write_text(path.read_text().replace(f'"{self.addresses[name]}"', f'"{address}"'))
        self.addresses[name] = address

    def force_election(self):
        """Kill the leader, and start it again once another replica leads."""
        leader = self.get_leader()
        self.kill_server(leader)
        wait_until(self.get_leader, "new leader")
        self.start_server(leader)
        self.wait_until_ready()

    def publish_file(self, version, data, holder, is_sealed=True):
        path = self.directory / f"{version}.source"
        if not path.exists():
            path.write_bytes(data)
        self.publish_path(version, path, holder, "--as=a")
        if is_sealed:
            self.run_command("seal", version)
        return path

    def download_file(self, version, expected, *options):
        """Return the exit status of a new `cep get`, and whether its output equals `expected`."""
        run = self.start_get(version, f"output-{len(self.runs)}", expected, *options)
        return run.process.wait(120), bool(run.verify_output())

    def list_versions(self):
        """Return the state of each version by its name, or None without an answer."""
        result = self.run_command("ls", "--json", check=False)
        return None if result.returncode else {x["name"]: x["state"] for x in json.loads(result.stdout)}

    def list_requests(self):
        return {x["request_id"]: x for x in json.loads(self.run_command("requests", "--json").stdout)}

    def read_log(self, name, line_count=5):
        return "\n".join((self.directory / f"{name}.log").read_text().splitlines()[-line_count:])

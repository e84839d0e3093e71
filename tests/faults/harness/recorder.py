"""Starts clusters in network namespaces, and records and checks `cep get --json` runs. Needs root."""

from __future__ import annotations

import atexit
import collections
import json
import os
import random
import selectors
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BINARY = Path(os.environ.get("CEP_BINARY", "target/release/cep")).resolve()
BRIDGE_ADDRESS = "10.88.0.1"
MIB = 1 << 20
FIRST_CORE_INDEX = random.SystemRandom().randrange(1 << 16)


def generate_bytes(length, seed=0):
    return random.Random(seed).randbytes(length)


def wait_until(condition, description, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"no {description} within {timeout_s} s"
        time.sleep(0.02)


def enter_namespaces():
    """Restart the script in private network, mount and PID namespaces; its exit ends all children."""
    if "STRESS_NAMESPACES" not in os.environ:
        options = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        command = ["unshare", *options, sys.executable, "-B", "-u", *sys.argv]
        os.execvpe("unshare", command, {**os.environ, "STRESS_NAMESPACES": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))
    run_shell(
        "ip link set lo up; ip link add name br0 address 02:77:00:00:00:01 type bridge;"
        f"ip addr add {BRIDGE_ADDRESS}/16 dev br0; ip link set br0 up"
    )


def use_memory_filesystem(size="4g"):
    """Put the later temporary files on a private tmpfs, where no sync waits for the writes of other programs."""
    run_shell(f"mount -t tmpfs -o size={size},nr_inodes=0 tmpfs /dev/shm")
    tempfile.tempdir = "/dev/shm"


def run_shell(script, prefix=()):
    return subprocess.check_output([*prefix, "sh", "-ec", script], text=True)


def pin_to_cores(*indexes):
    """Return a command prefix that confines a process to these indexes of the allowed cores.

    The indexes start at a random core for each script, or all concurrent scripts would share the same few cores.
    """
    cores = sorted(os.sched_getaffinity(0))
    return ["taskset", "-c", ",".join(str(cores[(FIRST_CORE_INDEX + index) % len(cores)]) for index in indexes)]


class Host:
    """A network namespace on the bridge."""

    count = 1

    def __init__(self):
        Host.count += 1
        self.address = f"10.88.{Host.count // 250}.{Host.count % 250 + 1}"
        self.device = f"veth{Host.count}"
        command = ["unshare", "--net", "sh", "-c", "echo; exec sleep 9999"]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.process.stdout.readline()
        self.prefix = ["nsenter", "--net", "--target", str(self.process.pid)]
        run_shell(
            f"ip link add name {self.device} type veth peer name eth0 netns {self.process.pid};"
            f"ip link set {self.device} master br0 up"
        )
        script = f"ip link set lo up; ip addr add {self.address}/16 dev eth0; ip link set eth0 up"
        run_shell(script, self.prefix)

    def limit_upload(self, rate, latency="200ms"):
        script = f"tc qdisc replace dev eth0 root tbf rate {rate} burst 16k latency {latency}"
        run_shell(script, self.prefix)

    def limit_download(self, rate, latency="200ms"):
        run_shell(f"tc qdisc replace dev {self.device} root tbf rate {rate} burst 16k latency {latency}")

    def partition_from(self, other):
        """Drop all packets between the two hosts, by an unused link address."""
        for source, target in ((self, other), (other, self)):
            script = f"ip neigh replace {target.address} lladdr 02:00:00:00:00:99 dev eth0 nud permanent"
            run_shell(script, source.prefix)

    def read_counters(self):
        """Return the received and the sent bytes of the interface."""
        lines = Path(f"/proc/{self.process.pid}/net/dev").read_text().splitlines()
        fields = next(line for line in lines if "eth0:" in line).split(":")[1].split()
        return int(fields[0]), int(fields[8])


class Run:
    """The record of one `cep get` process. `expected` is the content of a complete output."""

    def __init__(self, process, output, expected):
        self.process, self.output, self.expected = process, output, expected
        self.started_at, self.ended_at = time.monotonic(), None
        self.events, self.buffer, self.is_output_correct = [], b"", None

    def get_summary(self):
        return next((event for event in self.events[::-1] if "state" in event), {})

    def get_maximum(self, field):
        return max((event.get(field) or 0 for event in self.events), default=0)

    def list_reports(self):
        return [event for event in self.events if event.get("unavailable")]

    def get_duration(self):
        return (self.get_summary().get("seen_at") or self.ended_at or time.monotonic()) - self.started_at

    def get_longest_stall(self):
        """Return the longest time after the acknowledgement without new bytes, an open report or `stalled`."""
        longest_s, progress_at, byte_count, is_reported = 0.0, None, 0, False
        for event in self.events:
            if progress_at is None:
                progress_at = event["seen_at"] if event.get("event") == "acknowledged" else None
                continue
            longest_s = max(longest_s, event["seen_at"] - progress_at)
            new_count = event.get("received_bytes", 0) + event.get("resumed_bytes", 0)
            if event.get("event") == "unavailable":
                is_reported = bool(event["unavailable"])
            if new_count > byte_count or is_reported or event.get("event") == "stalled":
                progress_at, byte_count = event["seen_at"], max(byte_count, new_count)
        return longest_s

    def verify_output(self):
        if self.is_output_correct is None and self.output.is_file():
            with open(self.output, "rb") as file:
                offsets = range(0, len(self.expected) + 1, MIB)
                self.is_output_correct = all(
                    file.read(MIB) == bytes(self.expected[x : x + MIB]) for x in offsets
                )
        return self.is_output_correct


class Cluster:
    """Schedulers on the bridge address or on `scheduler_hosts`, with holders and workers on any host."""

    def __init__(self, scheduler_count=3, scheduler_prefix=(), scheduler_hosts=None, scheduler_options=()):
        self.directory = Path(tempfile.mkdtemp(prefix="cep-stress-"))
        self.commands, self.processes, self.runs = {}, {}, []
        self.selector = selectors.EpollSelector()
        atexit.register(self.stop_processes)
        threading.Thread(target=self._record_events, daemon=True).start()
        self.config = self.directory / "config" / "publisher.toml"
        self.schedulers = [f"scheduler-{index}" for index in range(scheduler_count)]
        addresses = [host.address for host in scheduler_hosts] if scheduler_hosts else [BRIDGE_ADDRESS] * scheduler_count
        options = [f"--scheduler={x}={addresses[i]}:{7400 + i}" for i, x in enumerate(self.schedulers)]
        subprocess.run([BINARY, "init", self.config.parent, *options], check=True, capture_output=True)
        for index, name in enumerate(self.schedulers):
            host_prefix = scheduler_hosts[index].prefix if scheduler_hosts else []
            self._add_server("scheduler", name, [*host_prefix, *scheduler_prefix], scheduler_options)
        wait_until(self.get_leader, "leader")

    def _add_server(self, role, name, prefix, options):
        config = self.config.with_name(f"{role}.toml")
        command = [*prefix, BINARY, role, "--name", name, "--data", self.directory / name]
        self.commands[name] = [str(x) for x in (*command, "--config", config, *options)]
        self.start_server(name)

    def add_holder(self, name, *options, prefix=()):
        self._add_server("node", name, prefix, options)
        def list_names():
            return [x["name"] for x in self.get_status().get("nodes") or [] if x["is_alive"]]
        wait_until(lambda: name in list_names(), f"registration of {name}")

    def start_server(self, name):
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(self.commands[name], stdout=log, stderr=log)

    def kill_server(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def run_command(self, *arguments, check=True):
        command = [str(x) for x in (BINARY, "--config", self.config, *arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=170)
        assert not (check and result.returncode), f"cep {arguments[0]}: {result.stderr[-300:]}"
        return result

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout or "{}")

    def get_leader(self):
        return self.get_status().get("leader")

    def publish_path(self, version, path, holder, *options):
        self.run_command("publish", version, path, "--node", self.directory / holder, *options)

    def publish_parts(self, version, data, parts):
        """Publish each (holder, start, end) of `data` as a part of the file `a`, and seal."""
        for holder, start, end in parts:
            path = self.directory / f"{version}-{start}-{end}.part"
            if not path.exists():
                path.write_bytes(memoryview(data)[start:end])
            self.publish_path(version, path, holder, "--as=a", "--offset", start, "--file-size", len(data))
        self.run_command("seal", version)

    def start_get(self, version, name, expected, *options, prefix=()):
        output = self.directory / name
        command = [*prefix, BINARY, "get", version, "--config", self.config, "-o", output, "--json", *options]
        with open(self.directory / "workers.log", "ab") as log:
            process = subprocess.Popen([str(x) for x in command], stdout=subprocess.PIPE, stderr=log)
        run = Run(process, output, expected)
        self.runs.append(run)
        self.selector.register(process.stdout, selectors.EVENT_READ, run)
        return run

    def _record_events(self):
        while True:
            for key, _ in self.selector.select(0.1):
                run, chunk = key.data, os.read(key.fd, MIB)
                *lines, run.buffer = (run.buffer + chunk).split(b"\n")
                run.events += [{**json.loads(line), "seen_at": time.monotonic()} for line in lines]
                if not chunk:
                    self.selector.unregister(key.fileobj)
                    key.fileobj.close()
                    run.ended_at = time.monotonic()

    def stop_processes(self):
        for process in [*self.processes.values(), *(run.process for run in self.runs)]:
            process.kill()
        if "STRESS_LOG_DIRECTORY" in os.environ:
            os.makedirs(os.environ["STRESS_LOG_DIRECTORY"], exist_ok=True)
            for log in self.directory.glob("*.log"):
                shutil.copy(log, os.environ["STRESS_LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)


def wait_for_runs(runs, timeout_s):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline and not all(run.ended_at or run.get_summary() for run in runs):
        time.sleep(0.1)


def check_runs(label, cluster, runs, are_holders_reachable=True):
    """Print statistics of `runs`, and return the count of the runs that violate each promise."""
    violations, durable_bytes = collections.Counter(), {}
    listing = cluster.run_command("requests", "--json", check=False)
    for run in runs:
        summary = run.get_summary()
        is_complete = summary.get("state") == "complete"
        violations["integrity"] += is_complete and not run.verify_output()
        if is_complete:
            covered_bytes = summary["received_bytes"] + summary["resumed_bytes"]
            violations["coverage"] += not covered_bytes == summary["requested_bytes"] == len(run.expected)
            violations["resend"] += summary["resumed_bytes"] < durable_bytes.get(run.output, 0)
        durable_bytes[run.output] = max(durable_bytes.get(run.output, 0), run.get_maximum("durable_bytes"))
        ids = {x["request_id"] for x in run.events if x.get("event") == "acknowledged"}
        violations["lost_request"] += listing.returncode == 0 and any(x not in listing.stdout for x in ids)
        violations["stall_over_30_s"] += run.get_longest_stall() > 30
        violations["incomplete"] += are_holders_reachable and not is_complete
        violations["false_report"] += are_holders_reachable and bool(run.list_reports())
    states = collections.Counter(
        run.get_summary().get("state", "killed" if run.ended_at else "running") for run in runs
    )
    reasons = {x["reason"] for run in runs for report in run.list_reports() for x in report["unavailable"]}
    durations = sorted(run.get_duration() for run in runs)
    print(
        f"{label}: {len(runs)} runs {dict(states)}, median {durations[len(runs) // 2]:.1f} s,"
        f" maximum {durations[-1]:.1f} s, longest stall {max(x.get_longest_stall() for x in runs):.1f} s,"
        f" received {sum(x.get_maximum('received_bytes') for x in runs) / MIB:.1f} MiB"
        f" (relayed {sum(x.get_maximum('relayed_bytes') for x in runs) / MIB:.1f}),"
        f" reasons {sorted(reasons)}, violations {dict(+violations)}"
    )
    errors = collections.Counter(x.get_summary().get("error") for x in runs if x.get_summary().get("error"))
    for message, count in errors.most_common(2):
        print(f"  {count} x {message[:250]}")
    return +violations

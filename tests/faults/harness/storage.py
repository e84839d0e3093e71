"""A cluster with the operator's commands for stored data. Needs root."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import recorder
from harness.recorder import wait_until
from harness.script import exit_with_verdict

GROUP_BYTES = 16 << 10


class StorageCluster(recorder.Cluster):
    def add_nodes(self, *names, options=()):
        for name in names:
            self.add_holder(name, *options)

    def list_nodes(self, name):
        return [node for node in self.get_status().get("nodes") or [] if node["name"] == name]

    def get_node_id(self, name, is_alive=True):
        return next(node["id"] for node in self.list_nodes(name) if node["is_alive"] == is_alive)

    def is_node_alive(self, name):
        return any(node["is_alive"] for node in self.list_nodes(name))

    def stop_node(self, name):
        self.kill_server(name)
        wait_until(lambda: not self.is_node_alive(name), f"dead state of {name}")

    def start_node(self, name):
        self.start_server(name)
        wait_until(lambda: self.is_node_alive(name), f"attachment of {name}")

    def start_with_damaged_identity(self, name):
        """Start a node. If it refuses with an error that names `identity`, delete that file and start it again."""
        for is_repeated in (False, True):
            self.start_server(name)
            time.sleep(3)
            if self.processes[name].poll() is None:
                return
            log = (self.directory / f"{name}.log").read_text()
            if "panicked" in log or "identity" not in log:
                exit_with_verdict(True, "the node has exited without naming the cause")
            assert not is_repeated, "the node does not start without `identity`; follow its documented remedy here"
            (self.directory / name / "identity").unlink()

    def publish_file(self, version, data, *holders, file_name="a"):
        """Publish a separate file with `data` on each of `holders`, seal, and return the paths."""
        paths = [self.directory / f"{version}-{holder}.bin" for holder in holders]
        for holder, path in zip(holders, paths, strict=False):
            path.write_bytes(data)
            self.publish_path(version, path, holder, "--as", file_name)
        self.run_command("seal", version)
        return paths

    def publish_piece(self, version, data, holder, start, end):
        """Publish `data[start:end]` as a piece of the file `a`, and return the result and the path."""
        path = self.directory / f"{version}-{holder}-{start}-{end}.bin"
        path.write_bytes(data[start:end])
        options = ["--node", self.directory / holder, "--as=a", "--offset", start, "--file-size", len(data)]
        return self.run_command("publish", version, path, *options, check=False), path

    def run_json(self, *arguments):
        """Run a command with `--json`, print its result, and return its status and last line."""
        started_at = time.monotonic()
        result = self.run_command(*arguments, "--json", check=False)
        summary = json.loads(result.stdout.splitlines()[-1]) if result.stdout.strip() else {}
        fields = {key: summary[key] for key in ("copied_bytes", "received_bytes", "error") if key in summary}
        command = " ".join(str(x) for x in arguments).replace(f"{self.directory}/", "")
        print(f"cep {command}: status {result.returncode} after {time.monotonic() - started_at:.1f} s {fields}")
        return result.returncode, summary

    def download_file(self, version, expected, timeout_s=50):
        """Download the file `a`, and return the status: 4 after `timeout_s`, and -1 for wrong bytes."""
        output = self.directory / f"output-{time.monotonic_ns()}"
        status, _ = self.run_json("get", version, "a", "-o", output, "--timeout", f"{timeout_s}s")
        if status == 0 and output.read_bytes() != expected:
            return -1
        output.unlink(missing_ok=True)
        return status

    def run_dry_run(self, version):
        return self.run_json("get", version, "--dry-run")[0]

    def get_availability(self, version):
        def find_entry():
            return next(x for x in self.get_status()["versions"] if x["name"] == version)
        wait_until(lambda: find_entry()["unavailable_bytes"] is not None, f"availability of {version}")
        entry = find_entry()
        return {key: entry[key] for key in ("single_copy_bytes", "unavailable_bytes")}

    def list_holdings(self, node):
        return json.loads(self.run_command("ls", "--node", node, "--json").stdout)

    def list_node_files(self, name, pattern):
        return sorted((self.directory / name).rglob(pattern))

    def stop_schedulers(self):
        for name in self.schedulers:
            self.kill_server(name)

    def start_schedulers(self):
        for name in self.schedulers:
            self.start_server(name)
        wait_until(self.get_leader, "leader")

    def back_up_schedulers(self, label):
        for name in self.schedulers:
            shutil.copytree(self.directory / name, self.directory / f"{name}.{label}")

    def restore_schedulers(self, label):
        """Restart the schedulers from the backup `label`, or with empty directories if it is `None`."""
        self.stop_schedulers()
        for name in self.schedulers:
            shutil.rmtree(self.directory / name)
            if label:
                shutil.copytree(self.directory / f"{name}.{label}", self.directory / name)
        self.start_schedulers()

    def start_command(self, *arguments, prefix=()):
        command = [str(x) for x in (*prefix, recorder.BINARY, "--config", self.config, *arguments)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def start_hashing_publisher(self, node_name, *arguments):
        """Start the command `arguments`, and return once it hashes. With one thread, 1 GiB takes it about 0.5 s."""
        publisher = self.start_command(*arguments, prefix=["env", "RAYON_NUM_THREADS=1"])
        while not any((self.directory / node_name).glob("incoming/*.hashes")):
            assert publisher.poll() is None, "the publisher has ended too early"
        return publisher


def start_cluster(*node_names, scheduler_count=3):
    recorder.enter_namespaces()
    cluster = StorageCluster(scheduler_count)
    cluster.add_nodes(*node_names)
    return cluster


def flip_byte(path: Path, offset):
    with open(path, "r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 0xFF]), offset)

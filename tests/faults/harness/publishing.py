"""A cluster with HTTP ports and credentials, on a private tmpfs. Needs root."""

from __future__ import annotations

import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from harness import recorder
from harness.recorder import BINARY

FIRST_HTTP_PORT = 9470


def enter_environment(tmpfs_size="4g"):
    """Restart the script under $CEP_PYTHON in private namespaces, with temporary files on a tmpfs."""
    interpreter = os.environ.get("CEP_PYTHON")
    if interpreter and "PUBLISHING_INTERPRETER" not in os.environ:
        environment = {**os.environ, "PUBLISHING_INTERPRETER": "1"}
        os.execve(interpreter, [interpreter, "-B", "-u", *sys.argv], environment)
    recorder.enter_namespaces()
    # A scheduler that starts with nice value 0 raises its own priority.
    os.nice(1)
    recorder.use_memory_filesystem(tmpfs_size)


class Cluster(recorder.Cluster):
    """Adds HTTP ports, credentials and Python clients to the recorder's cluster."""

    def _add_server(self, role, name, prefix, options):
        if role == "scheduler":
            options = [*options, "--http", f"127.0.0.1:{FIRST_HTTP_PORT + self.schedulers.index(name)}"]
        super()._add_server(role, name, prefix, options)

    def create_client(self, config=None):
        import cep

        return cep.Client(str(config or self.config))

    def fetch_http(self, scheduler, path):
        port = FIRST_HTTP_PORT + self.schedulers.index(scheduler)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://127.0.0.1:{port}{path}", timeout=20).read().decode()

    def start_command(self, *arguments, config=None, prefix=()):
        command = [str(x) for x in (*prefix, BINARY, "--config", config or self.config, *arguments)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def run_logged(self, *arguments, config=None, prefix=(), timeout_s=170):
        """Run a command, print its result, and return its status and its output."""
        started_at = time.monotonic()
        process = self.start_command(*arguments, config=config, prefix=prefix)
        output = process.communicate(timeout=timeout_s)[0].strip()
        duration_s = time.monotonic() - started_at
        label = " ".join(map(str, arguments[:2]))
        print(f"cep {label}: status {process.returncode} after {duration_s:.1f} s: {output[-400:]}")
        return process.returncode, output

    def issue_credential(self, role, name, *options):
        arguments = ["credential", "issue", "--role", role, "--name", name, "--overwrite", *options]
        return Path(self.run_command(*arguments).stdout.strip())

    def write_file(self, name, content):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        return path

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def read_resident_mib(self, name, field="VmRSS"):
        lines = Path(f"/proc/{self.processes[name].pid}/status").read_text().splitlines()
        return next((int(line.split()[1]) // 1024 for line in lines if line.startswith(field)), 0)

    def list_exited_servers(self):
        return [name for name, process in self.processes.items() if process.poll() is not None]

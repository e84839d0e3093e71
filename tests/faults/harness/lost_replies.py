"""Loses the reply to a command whose change the leader has committed. Needs root."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import recorder
from harness.packets import set_input_rules
from harness.recorder import wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL


def start_with_lost_reply(
    cluster: SchedulerCluster, config: Path, *arguments: str
) -> tuple[subprocess.Popen[str], Callable[[], None]]:
    """Start a command on a new host, and partition that host once the leader has logged the command's entry.

    The followers are slow meanwhile, only to widen that interval. Returns the process, and a function that kills the
    leader and ends the partition. `CONTROL=1` delivers the reply.
    """
    leader, host = cluster.get_leader(), recorder.Host()
    options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=500000"]
    targets = [f"--attach={cluster.processes[name].pid}" for name in cluster.schedulers if name != leader]
    tracer = subprocess.Popen(["strace", *options, *targets])
    time.sleep(2)
    log_path = cluster.directory / leader / "log"
    log_bytes = log_path.stat().st_size
    command = [str(x) for x in (*host.prefix, recorder.BINARY, "--config", config, *arguments)]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    wait_until(lambda: log_path.stat().st_size > log_bytes, "log entry of the command")
    if not IS_CONTROL:
        set_input_rules(host, "drop")
    tracer.terminate()
    tracer.wait()
    if IS_CONTROL:
        process.wait(20)

    def kill_leader() -> None:
        assert IS_CONTROL or process.poll() is None, "the reply was not lost"
        cluster.kill_server(leader)
        set_input_rules(host, f"tcp sport {cluster.addresses[leader].split(':')[1]} drop")

    return process, kill_leader


def get_dataset(cluster: SchedulerCluster, name: str) -> Any:
    return json.loads(cluster.run_command("dataset", "ls", name, "--json").stdout)[0]


def list_actions(cluster: SchedulerCluster) -> list[str]:
    return [entry["action"] for entry in json.loads(cluster.run_command("log", "--json").stdout)]

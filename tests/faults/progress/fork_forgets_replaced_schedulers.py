"""After two replace-scheduler steps and the loss of the third replica, a forked client finds no leader. Control: no fork."""

import multiprocessing
import re
import signal
import socket
import subprocess
import time

import cep
from harness.local_cluster import BINARY, start_cluster
from harness.script import IS_CONTROL, run_reproduction


def replace_scheduler(cluster, name, configs):
    """Follows docs/recovery.md, including the edit of every configuration file."""
    old_address = re.search(rf'{name}"?\s*(?:address\s*)?=\s*"([^"]+)"', cluster.config.read_text())[1]
    host = old_address.rpartition(":")[0]
    with socket.create_server((host, 0)) as listener:
        new_address = f"{host}:{listener.getsockname()[1]}"
    cluster.send_signal(name, signal.SIGKILL)
    deadline = time.monotonic() + 60
    while (
        result := cluster.run_command("replace-scheduler", f"{name}={new_address}", "--config", configs[0], check=False)
    ).returncode:
        assert time.monotonic() < deadline, result.stderr
        time.sleep(1)
    for config in configs:
        config.write_text(config.read_text().replace(old_address, new_address))
    process = subprocess.Popen([BINARY, "scheduler", "--config", configs[0], "--name", name, "--data", cluster.create_directory()])
    time.sleep(8)
    assert process.poll() is None
    return process


def find_violations():
    with start_cluster(scheduler_count=3) as cluster:
        configs = sorted(cluster.cluster_directory.rglob("*.toml"), key=lambda path: "scheduler" not in path.name)
        client, processes = cep.Client(), []
        client.list_versions()
        try:
            for name in ("scheduler-1", "scheduler-2"):
                processes.append(replace_scheduler(cluster, name, configs))
                client.list_versions()
            cluster.send_signal("scheduler-0", signal.SIGKILL)
            client.list_versions()
            cep.Client().list_versions()
            if not IS_CONTROL:
                child = multiprocessing.get_context("fork").Process(target=client.list_versions)
                child.start()
                child.join()
                if child.exitcode:
                    yield "the forked client failed, while its parent and a new client reach the leader"
            client.list_versions()
        finally:
            for process in processes:
                process.kill()


run_reproduction(find_violations)

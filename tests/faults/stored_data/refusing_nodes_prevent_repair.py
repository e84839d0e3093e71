"""Nodes that refuse every copy keep automatic repair from the only one that has space, and fill the leader's log.

Trigger: 24 nodes in another rack, which repair prefers, store their data on tmpfs. One node beside the holder has a disk.
Expected: the version gets its copy, and the leader warns about each node at most once a minute, also for 5 further versions.
Failure: no copy after 100 s, or more warnings.
CONTROL=1 starts no node on tmpfs.
"""

import contextlib
import json
import os
import subprocess
import tempfile
import time

from harness.local_cluster import BINARY, start_cluster
from harness.script import IS_CONTROL, run_reproduction

REFUSING_COUNT = 0 if IS_CONTROL else 24
CONTENT = b"content"


def wait_for_status(cluster, condition):
    deadline = time.monotonic() + 100
    while time.monotonic() < deadline:
        if condition(json.loads(cluster.run_command("status", "--json").stdout)):
            return True
        time.sleep(0.5)
    return False


def start_node(stack, cluster, directory, location, environment):
    options = ["--name", os.path.basename(directory), "--data", directory, "--location", location, "--listen", "127.0.0.1"]
    command = [BINARY, "node", "--config", cluster.cluster_directory / "node.toml", "--cache-size", "0", *options]
    node = stack.enter_context(subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL))
    stack.callback(node.kill)


def find_violations():
    with start_cluster(node_count=0) as cluster, contextlib.ExitStack() as stack:
        volatile_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        for index in range(2):
            start_node(stack, cluster, cluster.cluster_directory / f"node-{index}", "near", os.environ)
        environment = {**os.environ, "CEP_TRUST_VOLATILE_STORAGE": "0"}
        for index in range(REFUSING_COUNT):
            start_node(stack, cluster, f"{volatile_directory}/volatile-{index}", "far", environment)
        assert wait_for_status(cluster, lambda status: sum(node["is_alive"] for node in status["nodes"]) == 2 + REFUSING_COUNT)
        path = cluster.create_directory() / "a"
        path.write_bytes(CONTENT)
        cluster.create_version(path)
        cluster.run_command("dataset", "set", "ocean", "--copies", 2)
        if not wait_for_status(cluster, lambda status: status["repair"]["copied_bytes"] == len(CONTENT)):
            yield "the version has not been repaired"

        # Now every node refuses.
        cluster.run_command("dataset", "set", "ocean", "--copies", 3)
        for _ in range(5):
            cluster.create_version(path)
        time.sleep(5)
        warning_count = (cluster.cluster_directory / "logs" / "scheduler-0.log").read_text().count("cannot repair")
        if warning_count > 2 * REFUSING_COUNT + 2:
            yield f"the leader has logged {warning_count} warnings"


run_reproduction(find_violations)

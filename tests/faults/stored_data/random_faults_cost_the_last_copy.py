"""Automatic repair deletes the last copy of a byte, or does not return to its target.

Trigger: the published files are deleted, so that repair has made every copy. Nodes and leaders are then killed and paused,
nodes drain, and the target changes between 1 and 3, in a seeded random order. No disk is lost.
Expected: when all run again, every byte reaches its target, and is downloaded.
Failure: a download fails, or bytes stay below the target.
SEED and STEP_COUNT select other runs. CONTROL=1 injects no faults.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import time

from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

NODE_COUNT = 5
GENERATOR = random.Random(int(os.environ.get("SEED", 1)))
CONTENTS = {f"{index}.bin": GENERATOR.randbytes(3 << 20) for index in range(8)}


def read_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def wait_for_target(cluster):
    """Returns the bytes that are still below the target after two minutes."""
    deadline, byte_count = time.monotonic() + 120, None
    while byte_count != 0 and time.monotonic() < deadline:
        time.sleep(0.5)
        byte_count = (read_status(cluster)["versions"] or [{}])[0].get("below_target_bytes")
    return byte_count


def restore_processes(cluster):
    for name in list(cluster.paused_names):
        with contextlib.suppress(ProcessLookupError):
            cluster.send_signal(name, signal.SIGCONT)
    cluster.start_processes()


def inject_fault(cluster):
    """Each fault follows a change of the target, while copies are being added or deleted."""
    cluster.run_command("dataset", "set", "ocean", "--copies", GENERATOR.choice([1, 1, 2, 3]))
    time.sleep(GENERATOR.uniform(0.2, 0.9))
    node, number = f"node-{GENERATOR.randrange(NODE_COUNT)}", GENERATOR.choice([signal.SIGKILL, signal.SIGSTOP])
    kind = GENERATOR.choice(["node", "node", "node", "drain", "leader"])
    if kind == "drain":
        cluster.run_command("drain", node, check=False)
    else:
        cluster.send_signal(node if kind == "node" else read_status(cluster)["leader"] or node, number)
    time.sleep(GENERATOR.uniform(0.2, 4))
    restore_processes(cluster)
    cluster.run_command("drain", node, "--cancel")


def find_violations():
    with start_cluster(scheduler_count=3, node_count=NODE_COUNT) as cluster:
        published = cluster.create_directory()
        for name, content in CONTENTS.items():
            (published / name).write_bytes(content)
        version = cluster.create_version(published)
        cluster.run_command("dataset", "set", "ocean", "--copies", 3, "--repair-after", "1s")
        assert wait_for_target(cluster) == 0
        shutil.rmtree(published)
        for _ in range(0 if IS_CONTROL else int(os.environ.get("STEP_COUNT", 12))):
            inject_fault(cluster)
        cluster.run_command("dataset", "set", "ocean", "--copies", 2)
        if byte_count := wait_for_target(cluster):
            yield f"{byte_count} bytes stay below the target"
        print(read_status(cluster)["repair"])
        output = cluster.directory / "output"
        result = cluster.run_command("get", version, "--output", output, check=False)
        if result.returncode or {path.name: path.read_bytes() for path in output.glob("*.bin")} != CONTENTS:
            yield f"the download has status {result.returncode}: {result.stderr}"


run_reproduction(find_violations)

"""Automatic repair must use a node that reaches the source if those that it prefers do not.

Trigger: the only holder and a spare node are in `rack-1`, and eight nodes are in `rack-2`. All reach the scheduler, but no packet
passes between the two racks. The dataset gets a target of 2 copies.
Expected: the spare node has a copy within 160 s. `cep replicate` needs one failed attempt, of about 14 s, to choose it.
CONTROL=1 has only one node in `rack-2`.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, Host, generate_bytes
from harness.script import IS_CONTROL, get_parameter, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"
REMOTE_NODE_COUNT = 1 if IS_CONTROL else 8
TIMEOUT_S = get_parameter("REPAIR_TIMEOUT_S", 160)


def find_violations() -> Iterator[str]:
    cluster = start_cluster(scheduler_count=1)
    local_host, remote_host = Host(), Host()
    for name in ("holder", "spare"):
        cluster.add_holder(name, "--location=rack-1", prefix=local_host.prefix)
    for index in range(REMOTE_NODE_COUNT):
        cluster.add_holder(f"remote-{index}", "--location=rack-2", prefix=remote_host.prefix)
    cluster.publish_file(VERSION, generate_bytes(MIB), "holder")
    local_host.partition_from(remote_host)
    cluster.run_command("dataset", "set", "ocean", "--copies=2")

    started_at = time.monotonic()
    while time.monotonic() - started_at < TIMEOUT_S and not cluster.get_status()["repair"]["copied_bytes"]:
        time.sleep(1)
    status = cluster.get_status()
    failure_count = sum("cannot pull" in path.read_text() for path in cluster.directory.glob("remote-*.log"))
    print(f"after {time.monotonic() - started_at:.0f} s: {status['repair']}; {failure_count} nodes of rack-2 have failed to pull")
    assert all(node["is_alive"] for node in status["nodes"]), "a node is dead"
    if not status["repair"]["copied_bytes"]:
        yield f"the version has no second copy after {TIMEOUT_S} s, although the spare node reaches its holder"
        cluster.run_json("replicate", VERSION, "--copies=2")


run_reproduction(find_violations)

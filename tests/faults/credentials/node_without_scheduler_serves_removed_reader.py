"""A node that starts without a scheduler must not serve a reader that was removed while it was down.

Trigger: bob's download is interrupted. The only holder is stopped, and bob is removed from `--readers`. All schedulers stop, the
holder starts, and bob runs the download again, which pulls from its known holders.
Expected: the download does not complete.
CONTROL=1 starts the holder before the schedulers stop.
"""

import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction

VERSION = "ocean@v1"


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster("holder"), generate_bytes(16 * MIB)
    bob = cluster.issue_credential("reader", "bob")
    cluster.run_command("dataset", "set", "ocean", "--readers=alice,bob")
    cluster.publish_file(VERSION, data, "holder")
    output = cluster.directory / "output"
    arguments = ("get", VERSION, "a", "-o", output, "--json")
    cluster.interrupt_download(bob, *arguments)

    cluster.kill_server("holder")
    cluster.run_as(cluster.config, "dataset", "set", "ocean", "--readers=alice")
    assert cluster.run_as(bob, "ls", VERSION).returncode == 1, "the schedulers still admit bob"
    time.sleep(11)
    if IS_CONTROL:
        cluster.start_server("holder")
        cluster.wait_for_nodes("holder")
        time.sleep(2)
    cluster.kill_schedulers()
    if not IS_CONTROL:
        cluster.start_server("holder")
    if not cluster.run_as(bob, *arguments, "--timeout=30s").returncode:
        assert output.read_bytes() == data
        yield "bob has completed the download more than 10 s after he was removed from --readers"


run_reproduction(find_violations)

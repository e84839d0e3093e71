"""A node must not give a restricted version to an excluded credential because many later versions were removed.

Trigger: a restore loses a version of a restricted dataset, whose bytes the node keeps. bob, whose download of it was interrupted,
is removed from `--readers`. 24,700 versions of the dataset are then opened and removed.
bob runs the download again while no scheduler runs, so it pulls from its known holders.
Expected: the download does not complete.
CONTROL=1 removes 100 versions. Takes 4 minutes.
"""

import concurrent.futures
import time
from collections.abc import Iterator

from harness import recorder
from harness.access import AccessCluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction

VERSION = "ocean@lost"
REMOVAL_COUNT = 100 if IS_CONTROL else 24_700


def find_violations() -> Iterator[str]:
    recorder.enter_namespaces()
    recorder.use_memory_filesystem("1g")
    cluster, data = AccessCluster(scheduler_count=1), generate_bytes(16 * MIB)
    for name in ("holder", "other"):
        cluster.add_holder(name)
    bob = cluster.issue_credential("reader", "bob")
    cluster.run_command("dataset", "set", "ocean", "--readers=alice,bob")
    cluster.create_backups("backup")
    cluster.publish_file(VERSION, data, "holder")
    output = cluster.directory / "output"
    arguments = ("get", VERSION, "a", "-o", output, "--json")
    cluster.interrupt_download(bob, *arguments)
    cluster.restore_cluster("backup", "holder", "other")
    cluster.run_command("dataset", "set", "ocean", "--readers=alice")
    path = cluster.write_input("small", b"x")

    def open_and_remove_version(index: int) -> None:
        cluster.publish_path(f"ocean@temporary-{index}", path, "other")
        cluster.run_command("rm", f"ocean@temporary-{index}")

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(open_and_remove_version, range(REMOVAL_COUNT)))
    time.sleep(11)
    cluster.kill_schedulers()
    if not cluster.run_as(bob, *arguments, "--timeout=30s").returncode:
        assert output.read_bytes() == data
        yield f"bob has completed the download after {REMOVAL_COUNT} removals"


run_reproduction(find_violations)

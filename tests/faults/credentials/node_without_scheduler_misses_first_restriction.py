"""A node that starts without a scheduler serves a dataset that has got its first list of readers while the node was down.

Trigger: bob's download of a public dataset is interrupted. The only holder is stopped, and `--readers alice` is set. All schedulers
stop, the holder starts, and bob runs the download again.
Expected: the download does not complete. CONTROL=1 gives the dataset a list with bob before the holder stops.
"""

from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    bob = cluster.issue_credential("reader", "bob")
    if IS_CONTROL:
        cluster.run_command("dataset", "set", "ocean", "--readers=bob")
    cluster.publish_file("ocean@v1", generate_bytes(16 * MIB), "holder")
    arguments = ("get", "ocean@v1", "a", "-o", cluster.directory / "output", "--json")
    cluster.interrupt_download(bob, *arguments)

    cluster.kill_server("holder")
    cluster.run_command("dataset", "set", "ocean", "--readers=alice")
    cluster.kill_schedulers()
    cluster.start_server("holder")
    if not cluster.run_as(bob, *arguments, "--timeout=90s").returncode:
        yield "bob has completed the download"


run_reproduction(find_violations)

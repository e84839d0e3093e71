"""A node must hold a replica if its `cep publish` has succeeded, and nothing of it if that has failed.

Trigger: each of several publishers of a replica gets SIGTERM once the node has verified its files, after a growing delay.
Expected: after a restart, at which a node records all its copies, it holds exactly the versions of the successful publishers.
CONTROL=1 sends no signal.
"""

import time

from harness.recorder import generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

DELAYS_S = [0, 0, 0.001, 0.002, 0.004, 0.008, 0.016, 0.032]


def find_violations():
    cluster = start_cluster("a", "b", scheduler_count=1)
    (path := cluster.directory / "data").write_bytes(generate_bytes(100_000))
    node_directory, expected = cluster.directory / "b", set()

    def list_trees():
        try:
            return set(node_directory.glob("versions/**/*.trees"))
        except FileNotFoundError:
            return set()

    def has_pending_replica():
        return any(node_directory.glob("versions/replica-*"))

    for index, delay_s in enumerate(DELAYS_S):
        cluster.publish_path(version := f"ocean@v{index}", path, "a")
        cluster.run_command("seal", version)
        earlier_trees = list_trees()
        publisher = cluster.start_command("publish", version, path, "--node", node_directory)
        while publisher.poll() is None and not list_trees() - earlier_trees:
            time.sleep(0.0002)
        time.sleep(delay_s)
        if not IS_CONTROL:
            publisher.terminate()
        print(f"{version}: status {publisher.wait(60)}")
        expected |= set() if publisher.returncode else {version}
    wait_until(lambda: not has_pending_replica(), "outcome of all replicas")
    cluster.stop_node("b")
    cluster.start_node("b")

    def list_held_versions():
        return {holding["name"] for holding in cluster.list_holdings("b")}

    wait_until(lambda: expected <= list_held_versions(), "record of the successful replicas")
    time.sleep(2)
    if unexpected := list_held_versions() - expected:
        yield f"the node holds {sorted(unexpected)}, whose publications have failed"


run_reproduction(find_violations)

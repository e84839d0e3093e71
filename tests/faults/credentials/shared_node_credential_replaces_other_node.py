"""A host with the shared `node.toml` registers under the ID of another host's node.

Trigger: a second node starts with a copy of the first one's `identity`, and an otherwise empty directory.
Expected: the schedulers refuse that ID, so the second node exits or takes another, and the first one stays registered.
CONTROL=1 gives the second node a credential of its own.
"""

import shutil
import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    node_id = cluster.get_node_id("holder")
    config = cluster.issue_credential("node", "other") if IS_CONTROL else cluster.config.with_name("node.toml")
    directory = cluster.directory / "other"
    directory.mkdir()
    shutil.copy(cluster.directory / "holder" / "identity", directory)
    other = cluster.processes["other"] = cluster.start_as(config, "node", "--data", directory, "--name=other")
    while other.poll() is None and all(node["name"] != "other" for node in cluster.get_status().get("nodes") or []):
        time.sleep(0.2)
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["id"] == node_id]
    if names != ["holder"] or cluster.processes["holder"].poll() is not None:
        yield "the second host has taken the first one's node ID"


run_reproduction(find_violations)

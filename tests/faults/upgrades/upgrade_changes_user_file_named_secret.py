"""Other files in a node's data directory stay unchanged (docs/publishing.md), also across an upgrade.

Trigger: the data directories of two nodes have a user's `secret` and `secret/value` before the upgrade.
Expected: both nodes start, and the files keep their content. CONTROL=1 uses the name `notes`.
"""

import time
from collections.abc import Iterator

from harness.script import IS_CONTROL, run_reproduction
from harness.upgrades import start_old_cluster, upgrade_cluster


def find_violations() -> Iterator[str]:
    cluster, name = start_old_cluster("a", "b"), "notes" if IS_CONTROL else "secret"
    paths = {"a": cluster.directory / "a" / name, "b": cluster.directory / "b" / name / "value"}
    for node, path in paths.items():
        cluster.stop_node(node)
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"content")
    upgrade_cluster(cluster)
    for node, path in paths.items():
        cluster.start_server(node)
        while cluster.processes[node].poll() is None and not cluster.is_node_alive(node):
            time.sleep(0.2)
        if cluster.processes[node].poll() is not None:
            yield f"node {node} has exited: {(cluster.directory / f'{node}.log').read_text()[-120:]}"
        if path.read_bytes() != b"content":
            yield f"node {node} has replaced {path}"


run_reproduction(find_violations)

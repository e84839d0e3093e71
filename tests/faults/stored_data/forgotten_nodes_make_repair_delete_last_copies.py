"""Repair must not delete the only copies outside retired nodes because those nodes have booted once more.

Trigger: the dataset's target is 2, and `a` and `b` have published the file. Both are retired as docs/deployment.md describes:
`cep drain`, stop, `cep forget-node`. Their hosts then boot once more with the node's service, and are switched off for good.
Expected: the version is still readable, since both drains have exited with 0 and none was cancelled.
CONTROL=1 does not start the retired nodes again.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"
RETIRED_NODES, REMAINING_NODES = ("a", "b"), ("c", "d")


def find_violations() -> Iterator[str]:
    cluster = start_cluster(*RETIRED_NODES, *REMAINING_NODES)
    data = generate_bytes(4 * MIB)
    cluster.publish_file(VERSION, data, *RETIRED_NODES)
    cluster.run_command("dataset", "set", "ocean", "--copies=2")
    node_ids = [cluster.get_node_id(name) for name in RETIRED_NODES]

    def count_pinned_copies() -> int:
        return sum(bool(cluster.list_node_files(name, "*.data")) for name in REMAINING_NODES)

    # Repair is inactive in a leader's first 6 s.
    time.sleep(7)
    for drained_count, name in enumerate(RETIRED_NODES, 1):
        assert cluster.run_json("drain", name)[0] == 0, f"the drain of {name} has failed"
        wait_until(lambda count=drained_count: count_pinned_copies() >= count, "pinned copy")
        time.sleep(2)
    for name, node_id in zip(RETIRED_NODES, node_ids, strict=True):
        cluster.stop_node(name)
        cluster.run_command("forget-node", node_id)
    if not IS_CONTROL:
        for name in RETIRED_NODES:
            cluster.start_server(name)
        time.sleep(15)
        for name in RETIRED_NODES:
            cluster.kill_server(name)
    print(f"{count_pinned_copies()} pinned copies are left on {REMAINING_NODES}")
    status = cluster.download_file(VERSION, data)
    if status:
        yield f"after two successful drains, the download exits with {status}; {count_pinned_copies()} pinned copies are left"


run_reproduction(find_violations)

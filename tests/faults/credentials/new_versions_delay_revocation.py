"""A dataset with `--readers` has 6,000 small versions, and gets 1,000 more. Another node has a link of 10 Mbit/s.

That node has no part in those versions. Afterwards, the credential of one of its readers is revoked. The reader cannot
reach the schedulers, so only the node can refuse it.
Expected: the node, which reaches all schedulers, sends that reader no byte later than 10 s after the revocation.
With `CONTROL=1` the dataset of the new versions has no list of readers.
"""

import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import cep
from harness.access import check_revocation, start_reader
from harness.recorder import Cluster, Host, enter_namespaces, use_memory_filesystem
from harness.script import IS_CONTROL, get_parameter, run_reproduction

OLD_VERSION_COUNT = get_parameter("OLD_VERSION_COUNT", 6000)
NEW_VERSION_COUNT = get_parameter("NEW_VERSION_COUNT", 1000)
LINK_RATE = get_parameter("LINK_RATE", "10mbit")
PUBLISHER_THREAD_COUNT = 8


def publish_versions(cluster: Cluster, indexes: range) -> None:
    client, path = cep.Client(str(cluster.config)), cluster.directory / "step.bin"
    path.write_bytes(bytes(100))

    def publish_version(index: int) -> None:
        client.publish(f"steps@v{index}", str(path), str(cluster.directory / "fast"))
        client.seal(f"steps@v{index}")

    with ThreadPoolExecutor(PUBLISHER_THREAD_COUNT) as pool:
        list(pool.map(publish_version, indexes))


def find_violations() -> Iterator[str]:
    os.environ.update(TOKIO_WORKER_THREADS="2", CEP_CACHE_SIZE="0")
    enter_namespaces()
    use_memory_filesystem()
    cluster, node_host, reader_host = Cluster(), Host(), Host()
    cluster.add_holder("fast")
    cluster.add_holder("slow", prefix=node_host.prefix)
    publish_versions(cluster, range(OLD_VERSION_COUNT))
    node_host.limit_download(LINK_RATE)
    run = start_reader(cluster, "slow", reader_host)
    if not IS_CONTROL:
        cluster.run_command("dataset", "set", "steps", "--readers", "publisher")
    started_at, initial_bytes = time.monotonic(), node_host.read_counters()[0]
    publish_versions(cluster, range(OLD_VERSION_COUNT, OLD_VERSION_COUNT + NEW_VERSION_COUNT))
    print(f"{NEW_VERSION_COUNT} versions took {time.monotonic() - started_at:.0f} s")
    yield from check_revocation(cluster, "slow", reader_host, run)
    print(f"the node has received {(node_host.read_counters()[0] - initial_bytes) / 1e6:.1f} MB")


run_reproduction(find_violations)

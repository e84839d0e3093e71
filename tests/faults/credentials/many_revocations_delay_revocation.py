"""An operator's script revokes 4,000 names, with 6 commands at a time. The only node has a link of 10 Mbit/s.

Afterwards, the credential of a reader is revoked. The reader cannot reach the schedulers, so only the node can refuse it.
Expected: the node sends that reader no byte later than 10 s after the revocation, and no scheduler needs 512 MiB for
a list of 230 kB.
With `CONTROL=1` the script revokes one name 4,000 times, so the list stays short.
"""

import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.access import check_revocation, start_reader
from harness.recorder import MIB, Cluster, Host, enter_namespaces, use_memory_filesystem
from harness.scale import read_memory_bytes
from harness.script import IS_CONTROL, get_parameter, run_reproduction

NAME_COUNT = get_parameter("NAME_COUNT", 4000)
LINK_RATE = get_parameter("LINK_RATE", "10mbit")
MAX_MEMORY_BYTES = 512 * MIB


def find_violations() -> Iterator[str]:
    os.environ.update(TOKIO_WORKER_THREADS="2", CEP_CACHE_SIZE="0")
    enter_namespaces()
    use_memory_filesystem()
    cluster, node_host, reader_host = Cluster(), Host(), Host()
    cluster.add_holder("node", prefix=node_host.prefix)
    node_host.limit_download(LINK_RATE)
    run = start_reader(cluster, "node", reader_host)

    def revoke_name(index: int) -> None:
        name = f"student-{0 if IS_CONTROL else index:05}.physical-oceanography.example.edu"
        cluster.run_command("credential", "revoke", "--permanent", name)

    cluster.config, started_at = cluster.config.with_name("scheduler.toml"), time.monotonic()
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(revoke_name, range(NAME_COUNT)))
    print(f"{NAME_COUNT} revocations took {time.monotonic() - started_at:.0f} s")
    yield from check_revocation(cluster, "node", reader_host, run)
    peak_bytes = [read_memory_bytes(cluster.processes[name], "VmHWM") for name in cluster.schedulers]
    print("peak memory of the schedulers in MiB:", [byte_count // MIB for byte_count in peak_bytes])
    if max(peak_bytes) > MAX_MEMORY_BYTES:
        yield f"a scheduler has needed {max(peak_bytes) // MIB} MiB"


run_reproduction(find_violations)

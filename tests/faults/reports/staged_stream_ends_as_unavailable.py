"""An election ends streams that are served through another node with status 3, although their route still works.

Trigger: the host of 4 streams cannot reach the host of their 3 replicas. After 20 MiB, the leader is killed.
Expected: status 0.
Failure: status 3 about 8 s later, before the new leader has seen two failures at each replica.
CONTROL=1 has only the partition.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_until
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL

STREAM_COUNT = 4

enter_namespaces()
cluster, data, holder_host, worker_host = Cluster(), generate_bytes(40 * MIB), Host(), Host()
holders = [f"holder-{index}" for index in range(3)]
for index, name in enumerate(holders):
    cluster.add_holder(name, prefix=holder_host.prefix)
    cluster.add_holder(f"idle-{index}", prefix=Host().prefix)
versions = [f"data@v{index}" for index in range(STREAM_COUNT)]
for version in versions:
    cluster.publish_parts(version, data, [(name, 0, len(data)) for name in holders])
worker_host.partition_from(holder_host)
barrier = threading.Barrier(STREAM_COUNT, None if IS_CONTROL else lambda: cluster.kill_server(cluster.get_leader()))


def consume_stream(version):
    run, consumed = start_stream(cluster, version, data, "--window=8MiB", prefix=worker_host.prefix), bytearray()
    triggered_at = None
    while block := run.process.stdout.read(MIB // 4):
        consumed += block
        time.sleep(0.2)
        if len(consumed) == 20 * MIB:
            barrier.wait(60)
            triggered_at = time.monotonic()
    wait_until(lambda: run.ended_at, "last line")
    assert triggered_at, f"the stream ended before the trigger: {describe_run(run, run.started_at)}"
    print(f"status {run.process.wait()}, consumed {len(consumed)}: {describe_run(run, triggered_at)}")
    return run.process.returncode == 0 and consumed == data


with ThreadPoolExecutor(STREAM_COUNT) as pool:
    results = list(pool.map(consume_stream, versions))
sys.exit(int(not all(results)))

"""Streams that another node carries exit with 3 when their holders attach to the leader after the worker.

Trigger: the host of 4 streams cannot reach the host of their 3 replicas. After 12 MiB, MODE selects a fault:
`holders` restarts the holders, `election` kills the leader while the holders are paused for 6 s, `pause` pauses the
leader, and `schedulers` restarts all schedulers after 10 s.
Expected: status 0, because the route through the idle nodes still works.
Failure: status 3. CONTROL=1 has only the partition.
"""

import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_until
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL, get_parameter

STREAM_COUNT, MODE, HOLDER_COUNT = 4, get_parameter("MODE", "holders"), get_parameter("HOLDER_COUNT", 3)

enter_namespaces()
cluster, data, holder_host, worker_host = Cluster(), generate_bytes(28 * MIB), Host(), Host()
holders = [f"holder-{index}" for index in range(HOLDER_COUNT)]
for index, name in enumerate(holders):
    cluster.add_holder(name, f"--listen={holder_host.address}:{7500 + index}", prefix=holder_host.prefix)
    cluster.add_holder(f"idle-{index}", prefix=Host().prefix)
versions = [f"data@v{index}" for index in range(STREAM_COUNT)]
for version in versions:
    cluster.publish_parts(version, data, [(name, 0, len(data)) for name in holders])
worker_host.partition_from(holder_host)


def restart_servers(names, downtime_s):
    for name in names:
        cluster.kill_server(name)
    time.sleep(downtime_s)
    for name in names:
        cluster.start_server(name)


def inject_fault():
    leader = cluster.get_leader()
    if MODE == "holders":
        restart_servers(holders, 0)
    elif MODE == "schedulers":
        restart_servers(cluster.schedulers, 10)
    elif MODE == "pause":
        cluster.processes[leader].send_signal(signal.SIGSTOP)
    else:
        for name in holders:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        cluster.kill_server(leader)
        time.sleep(6)
        for name in holders:
            cluster.processes[name].send_signal(signal.SIGCONT)


def consume_stream(version):
    run, consumed = start_stream(cluster, version, data, "--window=8MiB", prefix=worker_host.prefix), bytearray()
    triggered_at = None
    while block := run.process.stdout.read(MIB // 4):
        consumed += block
        time.sleep(0.2)
        if len(consumed) == 12 * MIB:
            barrier.wait(60)
            triggered_at = time.monotonic()
    wait_until(lambda: run.ended_at, "last line")
    assert triggered_at, f"the stream ended before the trigger: {describe_run(run, run.started_at)}"
    print(f"status {run.process.wait()}, consumed {len(consumed)}: {describe_run(run, triggered_at)}")
    return run.process.returncode == 0 and consumed == data


barrier = threading.Barrier(STREAM_COUNT, None if IS_CONTROL else threading.Thread(target=inject_fault).start)
with ThreadPoolExecutor(STREAM_COUNT) as pool:
    results = list(pool.map(consume_stream, versions))
sys.exit(int(not all(results)))

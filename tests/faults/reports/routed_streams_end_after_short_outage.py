"""Streams that are served through another node end with status 3 after a short outage of that node's path.

Trigger: 4 streams are cut off from the only holder, and are served through one other node, which is never full. The
holder's data port resets connections for OUTAGE_S, as during the restart of a forwarder. The consumers of all but the
first stream are blocked, and continue 1, 2 and 3 s into that outage.
RESTARTED_NODE=route or holder restarts that node instead.
Expected: every stream completes.
CONTROL=1 has no outage. ALL_BLOCKED=1 blocks the first consumer too, until the outage has ended.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, run_shell, wait_for_runs, wait_until
from harness.reports import describe_run, sleep_until, start_stream
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

RANGES = [(0, 64 * MIB), *((x * MIB, 16 * MIB) for x in (100, 116, 132))]


def consume_stream(run):
    if run is not runs[0] or get_parameter("ALL_BLOCKED", 0):
        sleep_until(outage_at + (runs.index(run) or 10))
    output = run.process.stdout.read()
    wait_for_runs([run], 10)
    print(f"stream {runs.index(run)}: status {run.process.wait()}, {describe_run(run, outage_at)[:130]}")
    return run.process.returncode == 0 and output == run.expected


enter_namespaces()
cluster, data = Cluster(), generate_bytes(sum(RANGES[-1]))
holder_host, route_host, worker_host = Host(), Host(), Host()
add_holders(cluster, ["holder"], "--listen=0.0.0.0:7500", prefix=holder_host.prefix)
add_holders(cluster, ["route"], prefix=route_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
options = ["--window=4MiB", "--timeout=200s"]
runs = [
    start_stream(cluster, "data@v1", data[x : x + length], f"--range={x}:{length}", *options, prefix=worker_host.prefix)
    for x, length in RANGES
]
wait_until(lambda: all(run.get_maximum("received_bytes") for run in runs), "first bytes")
time.sleep(2)
worker_host.partition_from(holder_host)
drop_packets(holder_host.prefix, "tcp dport 9")
outage_at = time.monotonic() + 35
with ThreadPoolExecutor(len(runs)) as pool:
    results = pool.map(consume_stream, runs)
    sleep_until(outage_at)
    if not IS_CONTROL and (name := get_parameter("RESTARTED_NODE", "")):
        cluster.kill_server(name)
        time.sleep(get_parameter("OUTAGE_S", 4.5))
        cluster.start_server(name)
    elif not IS_CONTROL:
        run_shell("nft add rule inet faults input tcp dport 7500 reject with tcp reset", holder_host.prefix)
        time.sleep(get_parameter("OUTAGE_S", 4.5))
        restore_packets(holder_host.prefix)
    sys.exit(int(not all(list(results))))

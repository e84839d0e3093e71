"""A short outage between the route node and the holder ends the requests that use or await that route.

Trigger: 16 workers are cut off from the only holder, and are served through one other node. The holder's data port
rejects that node for OUTAGE_S, as during the restart of a forwarder. ACTION=drop drops the packets instead.
Expected: every download completes.
CONTROL=1 has no outage.
"""

import collections
import sys
import time

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

WORKER_COUNT, RANGE_BYTES = get_parameter("WORKER_COUNT", 16), 4 * MIB

enter_namespaces()
cluster, data = Cluster(), generate_bytes(WORKER_COUNT * RANGE_BYTES)
holder_host, route_host, worker_host = Host(), Host(), Host()
add_holders(cluster, ["holder"], "--listen=0.0.0.0:7500", prefix=holder_host.prefix)
add_holders(cluster, ["route"], prefix=route_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
limit_rate = holder_host.limit_upload if get_parameter("LINK", "holder") == "holder" else route_host.limit_download
limit_rate(f"{500 * WORKER_COUNT}kbit")
worker_host.partition_from(holder_host)
runs = [
    cluster.start_get("data@v1", f"output-{x}", data[x : x + RANGE_BYTES], f"--range={x}:{RANGE_BYTES}", prefix=worker_host.prefix)
    for x in range(0, len(data), RANGE_BYTES)
]
time.sleep(32)
waiting_runs = [run for run in runs if run.get_maximum("received_bytes") == 0]
print("ended before the outage:", [run.get_summary().get("state") for run in runs if run.ended_at])
triggered_at = time.monotonic()
if not IS_CONTROL:
    drop_packets(holder_host.prefix, "tcp dport 9")
    action = get_parameter("ACTION", "reject with tcp reset")
    run_shell(f"nft add rule inet faults input tcp dport 7500 {action}", holder_host.prefix)
    time.sleep(get_parameter("OUTAGE_S", 5.0))
    restore_packets(holder_host.prefix)
    print(f"outage of {time.monotonic() - triggered_at:.1f} s")
time.sleep(15)
limit_rate("200mbit")
wait_for_runs(runs, 90)
print(dict(collections.Counter((run.get_summary().get("state"), "waiting" if run in waiting_runs else "routed") for run in runs)))
failed_runs = [run for run in runs if not run.verify_output()]
for run in failed_runs[:2]:
    print(describe_run(run, triggered_at))
sys.exit(int(bool(failed_runs)))

"""Workers on separate hosts share a slow download link, and report a holder that runs.

Trigger: 128 hosts with one worker each are behind one link of 4 Mbit/s.
Expected: every download completes without a report.
Failure: TCP starves some connections for over 20 s, and their workers report the holder temporarily.
CONTROL=1 uses 100 Mbit/s.
"""

import sys

from record_harness import IS_CONTROL
from recorder import Cluster, Host, check_runs, enter_namespaces, generate_bytes, run_shell, wait_for_runs

WORKER_COUNT, REQUEST_BYTES = 128, 256 << 10

enter_namespaces()
cluster, data = Cluster(), generate_bytes(WORKER_COUNT * REQUEST_BYTES)
cluster.add_holder("holder", prefix=Host().prefix)
cluster.publish_parts("data@1", data, [("holder", 0, len(data))])
run_shell(
    "ip link add name br1 type bridge; ip link set br1 up; ip link add name rack0 type veth peer name rack1;"
    "ip link set rack0 master br0 up; ip link set rack1 master br1 up;"
    f"tc qdisc replace dev rack0 root tbf rate {100 if IS_CONTROL else 4}mbit burst 16k latency 200ms"
)
hosts = [Host() for _ in range(WORKER_COUNT)]
run_shell(";".join(f"ip link set {host.device} master br1" for host in hosts))
for index, host in enumerate(hosts):
    start = index * REQUEST_BYTES
    expected = data[start : start + REQUEST_BYTES]
    cluster.start_get("data@1", f"output-{index}", expected, f"--range={start}:{REQUEST_BYTES}", prefix=host.prefix)
wait_for_runs(cluster.runs, 240)
sys.exit(int(bool(check_runs("slow link", cluster, cluster.runs))))

"""Workers on separate hosts share a slow download link, and must not take its congestion for a loss.

Trigger: 128 hosts with one worker each are behind one link of 4 Mbit/s.
Expected: every download completes. TCP can starve a connection, so a worker may report the holder after 20 s
without any packet from it. Such a report is never confirmed, and is withdrawn.
CONTROL=1 uses 100 Mbit/s.
"""

import sys

from harness.packet_record import PacketRecord, count_report_violations
from harness.recorder import Cluster, Host, check_runs, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.script import IS_CONTROL

WORKER_COUNT, REQUEST_BYTES = 128, 256 << 10

enter_namespaces()
cluster, data = Cluster(), generate_bytes(WORKER_COUNT * REQUEST_BYTES)
holder_host = Host()
cluster.add_holder("holder", prefix=holder_host.prefix)
cluster.publish_parts("data@1", data, [("holder", 0, len(data))])
run_shell(
    "ip link add name br1 type bridge; ip link set br1 up; ip link add name rack0 type veth peer name rack1;"
    "ip link set rack0 master br0 up; ip link set rack1 master br1 up;"
    f"tc qdisc replace dev rack0 root tbf rate {100 if IS_CONTROL else 4}mbit burst 16k latency 200ms"
)
hosts = [Host() for _ in range(WORKER_COUNT)]
run_shell(";".join(f"ip link set {host.device} master br1" for host in hosts))
record = PacketRecord(holder_host.address)
for index, host in enumerate(hosts):
    start = index * REQUEST_BYTES
    expected = data[start : start + REQUEST_BYTES]
    cluster.start_get("data@1", f"output-{index}", expected, f"--range={start}:{REQUEST_BYTES}", prefix=host.prefix)
wait_for_runs(cluster.runs, 240)
violations, packets = check_runs("slow link", cluster, cluster.runs), record.list_packets()
packet_times = [[x.time for x in packets if x.device == host.device and x.address == host.address] for host in hosts]
violations["false_report"] = count_report_violations(cluster.runs, packet_times)
sys.exit(int(violations.total() > 0))

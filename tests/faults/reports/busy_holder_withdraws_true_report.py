"""The report of a holder behind a path that drops large packets is withdrawn while that holder is busy.

Trigger: a worker drops the frames above 4,000 bytes of its only holder, whose link 16 other workers saturate.
Expected: the report stays, since no byte can arrive.
Failure: it is withdrawn for about 18 s at a time. CONTROL=1 omits the other workers.
"""

import sys

from harness.packets import drop_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.reports import describe_run, list_events
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, holder_host, faulty_host, healthy_host = Cluster(), generate_bytes(48 * MIB), Host(), Host(), Host()
for host in (holder_host, faulty_host, healthy_host):
    run_shell(f"ip link set {host.device} mtu 9000")
    run_shell("ip link set eth0 mtu 9000", host.prefix)
cluster.add_holder("holder", f"--listen={holder_host.address}:7500", prefix=holder_host.prefix)
for version in ("data@v1", "other@v1"):
    cluster.publish_parts(version, data, [("holder", 0, len(data))])
holder_host.limit_upload("4mbit")
drop_packets(faulty_host.prefix, "tcp sport 7500 meta length > 4000")
for index in range(0 if IS_CONTROL else 16):
    cluster.start_get("other@v1", f"other-{index}", None, f"--range={index * 3 * MIB}:{3 * MIB}", prefix=healthy_host.prefix)
run = cluster.start_get("data@v1", "output", data, prefix=faulty_host.prefix)
wait_for_runs([run], 90)
print(describe_run(run, run.started_at))
assert run.get_maximum("received_bytes") == 0, "a response has passed the filter"
sys.exit(int(not run.list_reports() or not all(x["unavailable"] for x in list_events(run, "unavailable"))))

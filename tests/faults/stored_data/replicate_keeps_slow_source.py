"""`cep replicate` copies from a slow holder, although a healthy one has all bytes.

Trigger: two nodes hold two versions, and a third node is added. The uplink of each holder falls to RATE during the copy of
one version. CONTROL=1 limits no link.
Expected: the slow holder sends less than a quarter of a copy.
Failure: one of the copies comes from the slow holder alone, and takes 140 s.
"""

from harness.recorder import MIB, Host, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

cluster, hosts, violations = start_cluster(scheduler_count=1), {"a": Host(), "b": Host()}, []
for name, host in hosts.items():
    cluster.add_holder(name, prefix=host.prefix)
for index, name in enumerate(hosts):
    cluster.publish_file(f"{name}@v1", generate_bytes(16 * MIB, index), *hosts)
cluster.add_holder("target")
for name, host in hosts.items():
    host.limit_upload("10gbit" if IS_CONTROL else get_parameter("RATE", "1mbit"), "100ms")
    _, previous_bytes = host.read_counters()
    assert cluster.run_json("replicate", f"{name}@v1", "--copies", "3")[0] == 0
    if not IS_CONTROL and (sent_bytes := host.read_counters()[1] - previous_bytes) > 4 * MIB:
        violations.append(f"the slow holder {name} has sent {sent_bytes} bytes")
    run_shell("tc qdisc del dev eth0 root", host.prefix)
exit_with_verdict(bool(violations), "; ".join(violations))

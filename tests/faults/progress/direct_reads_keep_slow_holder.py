"""A slow holder slows every direct read, although a healthy replica has all bytes.

Trigger: two nodes hold a file. The uplink of one falls to RATE, but it is never silent. CONTROL=1 does not limit it.
Expected: the slow holder sends less than one of the four copies that the client reads.
Failure: it sends half of every read, which so takes 17 s.
"""

import time

import cep
from harness.recorder import MIB, Host, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

cluster, host, data = start_cluster("healthy", scheduler_count=1), Host(), generate_bytes(4 * MIB)
cluster.add_holder("slow", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "healthy", "slow")
if not IS_CONTROL:
    host.limit_upload(get_parameter("RATE", "1mbit"), "100ms")
client, (_, previous_bytes) = cep.Client(cluster.config), host.read_counters()
for _ in range(4):
    started_at = time.monotonic()
    assert client.read("ocean@v1/a") == data
    print(f"Client.read of 4 MiB: {time.monotonic() - started_at:.2f} s")
sent_bytes = host.read_counters()[1] - previous_bytes
exit_with_verdict(not IS_CONTROL and sent_bytes >= len(data), f"the slow holder has sent {sent_bytes} bytes")

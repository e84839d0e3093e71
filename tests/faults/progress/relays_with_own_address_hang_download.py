"""A worker never completes if the address of its relays leads to its own listener, although the holder is idle.

Trigger: workers run in containers behind NAT, which all have the address 172.17.0.2 and CEP_LISTEN=0.0.0.0:7100.
They start one after another, and relay while their COMMAND runs.
Expected: "A failed source is replaced at once"; the holder sends the bytes, which takes 2 s.
CONTROL=1 leaves the port out, so that the connections to the relays are refused.
"""

import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter


def start_container(name):
    host = Host()
    run_shell(
        "ip addr add 172.17.0.2/32 dev lo; ip route add 10.88.0.0/17 dev eth0 src 172.17.0.2; nft add table ip nat;"
        "nft add chain ip nat out '{ type nat hook postrouting priority 100; }';"
        f"nft add rule ip nat out oif eth0 snat to {host.address}",
        host.prefix,
    )
    prefix = [*host.prefix, "env", "CEP_LISTEN=0.0.0.0" + ("" if IS_CONTROL else ":7100")]
    return cluster.start_get("data@v1", name, data, "--", "sleep", "999", prefix=prefix)


enter_namespaces()
cluster, data = Cluster(), generate_bytes(8 * MIB)
holder_host = Host()
add_holders(cluster, ["holder"], prefix=holder_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
holder_host.limit_upload("40mbit")
for index in range(16):
    run = start_container(f"output-{index}")
    wait_for_runs([run], get_parameter("TIMEOUT_S", 60))
    print(f"worker {index}: {describe_run(run, run.started_at)}")
    if not run.verify_output():
        sys.exit(1)

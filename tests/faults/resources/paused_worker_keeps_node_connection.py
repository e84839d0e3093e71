"""The write timeout of a node: it must close the connection of a receiver that takes no byte, and of no other.

Trigger: two workers download from one node. One is paused while responses wait for it. The other's link falls to 2 kB/s.
Expected: the first connection ends within two samples of 60 s, the second stays, and both downloads complete afterwards.
"""

import signal
import time

from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_for_runs, wait_until
from harness.script import exit_with_verdict
from harness.storage import start_cluster

cluster, data, holder_host = start_cluster(scheduler_count=1), generate_bytes(128 * MIB), Host()
run_shell("sysctl -q -w net.ipv4.tcp_wmem='4096 16384 65536'", holder_host.prefix)
cluster.add_holder("holder", prefix=holder_host.prefix)
hosts, runs = {"paused": Host(), "slow": Host()}, {}
for name, host in hosts.items():
    cluster.publish_file(f"{name}@v1", data, "holder")
    run_shell("sysctl -q -w net.ipv4.tcp_rmem='4096 16384 65536'", host.prefix)
    host.limit_download("40mbit")
for name, host in hosts.items():
    runs[name] = cluster.start_get(f"{name}@v1", name, data, "a", prefix=host.prefix)


def list_connections(name):
    """Return the local and remote addresses of the node's connections that have bytes for the worker `name`."""
    lines = run_shell(f"ss -Htn state established dst {hosts[name].address}", holder_host.prefix).splitlines()
    return {tuple(fields[2:]) for fields in map(str.split, lines) if int(fields[1]) > 0}


wait_until(lambda: all(run.get_maximum("received_bytes") > 8 * MIB for run in runs.values()), "transfer")
runs["paused"].process.send_signal(signal.SIGSTOP)
hosts["slow"].limit_download("16kbit", "100s")
time.sleep(2)
connections, paused_at = {name: list_connections(name) for name in hosts}, time.monotonic()
assert all(connections.values()), connections
while list_connections("paused") and time.monotonic() < paused_at + 130:
    time.sleep(1)
print(f"the connection of the paused worker has lasted {time.monotonic() - paused_at:.0f} s")
time.sleep(10)
is_closed, is_kept = not list_connections("paused"), connections["slow"] <= list_connections("slow")
runs["paused"].process.send_signal(signal.SIGCONT)
for host in hosts.values():
    host.limit_download("1gbit")
wait_for_runs(runs.values(), 60)
is_complete = all(run.get_summary().get("state") == "complete" and run.verify_output() for run in runs.values())
exit_with_verdict(not (is_closed and is_kept and is_complete), f"{is_closed=}, {is_kept=}, {is_complete=}")

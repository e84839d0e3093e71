"""A worker whose host has IPv6 disabled never reports a holder that advertises an IPv6 address.

CONTROL=1 leaves IPv6 enabled on the worker's host, without a route to the holder.
"""

import os

from harness.recorder import MIB, Host, generate_bytes, run_shell, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster()
holder_host, worker_host = Host(), Host()
run_shell("ip addr add fd00:88::5/64 dev eth0 nodad", holder_host.prefix)
if IS_CONTROL:
    run_shell("ip addr add fd00:99::6/64 dev eth0 nodad", worker_host.prefix)
else:
    run_shell("echo 1 > /proc/sys/net/ipv6/conf/all/disable_ipv6", worker_host.prefix)
cluster.add_holder("holder", "--advertise", "fd00:88::/64", prefix=holder_host.prefix)
if os.environ.get("ADD_DUAL_STACK_NODE"):
    cluster.add_holder("dual-stack", prefix=holder_host.prefix)
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "holder")
if os.environ.get("KILL_HOLDER"):
    cluster.stop_node("holder")
run = cluster.start_get("ocean@v1", "output", data, "a", "--timeout", os.environ.get("TIMEOUT", "70s"), prefix=worker_host.prefix)
wait_for_runs([run], 900)
for event in run.events:
    if event.get("event") != "progress":
        print(
            f"{event['seen_at'] - run.started_at:5.1f} s",
            {k: event[k] for k in ("event", "state", "reason", "error", "unavailable") if k in event},
        )
is_reported = any(report["seen_at"] - run.started_at < 32 for report in run.list_reports())
exit_with_verdict(not is_reported and not run.verify_output(), "no report and no byte")

"""A worker that is cut off from many relays never completes, although the holder is healthy and idle.

Trigger: 60 workers have the same 2 MiB and relay while their COMMAND runs. A later worker cannot reach their host;
it reaches the holder and the schedulers. All workers have --location=compute.
Expected: "A failed source is replaced at once"; the holder sends the bytes, which takes 0.5 s.
Failure: the planner sends it from relay to relay without end. Each attempt takes 2.5 s, and a failed relay counts as
a healthy copy again after 3.4 to 6.4 s. It stalls as `no_source`, and exits with 4 after --stall-timeout.
With GET_OPTIONS="" (no locations), it gets all but the last 16 KiB and then hangs in the same way.
CONTROL=1 leaves the partition out.
"""

import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

RELAY_COUNT, TIMEOUT_S = get_parameter("RELAY_COUNT", 60), get_parameter("TIMEOUT_S", 90)
OPTIONS = get_parameter("GET_OPTIONS", "--location=compute").split()

enter_namespaces()
cluster, data = Cluster(), generate_bytes(2 * MIB)
holder_host, relay_host, worker_host = Host(), Host(), Host()
add_holders(cluster, ["holder"], prefix=holder_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
holder_host.limit_upload("40mbit")
relays = [
    cluster.start_get("data@v1", f"relay-{index}", data, *OPTIONS, "--", "sleep", "999", prefix=relay_host.prefix)
    for index in range(RELAY_COUNT)
]
wait_for_runs(relays, 60)
assert all(run.verify_output() for run in relays), "a relay has not completed"
if not IS_CONTROL:
    worker_host.partition_from(relay_host)
run = cluster.start_get("data@v1", "output", data, *OPTIONS, prefix=worker_host.prefix)
wait_for_runs([run], TIMEOUT_S)
print(describe_run(run, run.started_at), run.get_summary().get("error"))
sys.exit(int(not run.verify_output()))

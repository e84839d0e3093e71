"""A routed stream exits with 3 after the loss of its route, because the leader tries holders that it cannot reach.

Trigger: a stream cannot reach a rack of 96 holders, and 2 idle nodes can carry its bytes. After 75% of them, MODE
selects a fault: `route` kills the idle node in use, and `election` kills the leader.
Expected: status 0, through an idle node that runs.
Failure: status 3. The holders whose parts are complete count as reachable again, and are tried as routes one by one.
CONTROL=1 has only the partition.
"""

import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_until
from harness.reports import describe_run, start_stream
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

HOLDER_COUNT, PART_BYTES, IDLE_COUNT = 96, MIB // 4, get_parameter("IDLE_COUNT", 2)

enter_namespaces()
cluster, data, rack_host, worker_host = Cluster(), generate_bytes(HOLDER_COUNT * PART_BYTES), Host(), Host()
names = [f"holder-{index}" for index in range(HOLDER_COUNT)]
add_holders(cluster, names, prefix=rack_host.prefix)
idle_hosts = {f"idle-{index}": Host() for index in range(IDLE_COUNT)}
for name, host in idle_hosts.items():
    cluster.add_holder(name, prefix=host.prefix)
cluster.publish_parts("data@v1", data, [(name, index * PART_BYTES, (index + 1) * PART_BYTES) for index, name in enumerate(names)])
worker_host.partition_from(rack_host)
run, consumed = start_stream(cluster, "data@v1", data, "--window=4MiB", prefix=worker_host.prefix), bytearray()
while block := run.process.stdout.read(MIB):
    consumed += block
    if len(consumed) == 18 * MIB and not IS_CONTROL:
        print(f"kill at {run.get_duration():.1f} s")
        route = max(idle_hosts, key=lambda name: idle_hosts[name].read_counters())
        cluster.kill_server(route if get_parameter("MODE", "route") == "route" else cluster.get_leader())
wait_until(lambda: run.ended_at, "last line")
print(f"status {run.process.wait()}, consumed {len(consumed)}: {describe_run(run, run.started_at)}")
assert len(consumed) >= 18 * MIB, "the stream ended before the trigger"
sys.exit(int(run.process.returncode != 0 or consumed != data))

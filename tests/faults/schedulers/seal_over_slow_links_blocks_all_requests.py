"""With throttled schedulers, one seal stops every later commit. No process fails.

Trigger: each scheduler sends at LINK_RATE, 1 Mbit/s, and a version with a manifest of 1.5 MB is sealed.
CONTROL=1 uses 4 Mbit/s.
Expected: the manifest is replicated in about 25 s, and sent to its holder in 15 s. The seal ends, and a small download completes.
Failure: each append times out and is sent again. The seal never ends, and no request is acknowledged.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes, wait_for_runs
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(get_parameter("SCHEDULER_COUNT", 3), has_hosts=True), generate_bytes(1000)
cluster.add_holder("holder")
cluster.publish_file("small@v1", data, "holder")
source_directory = cluster.directory / "source"
source_directory.mkdir()
for index in range(5500):
    (source_directory / generate_bytes(120, index).hex()).write_bytes(b"x")
cluster.publish_path("large@v1", source_directory, "holder")
for host in cluster.hosts.values():
    rate = "4mbit" if IS_CONTROL else get_parameter("LINK_RATE", "1mbit")
    host.limit_upload(rate, "50ms")
seal = cluster.start_command("seal", "large@v1")
deadline = time.monotonic() + 60
time.sleep(10)
run = cluster.start_get("small@v1", "output", data)
wait_for_runs([run], get_parameter("TIMEOUT_S", 90))
while seal.poll() is None and time.monotonic() < deadline:
    time.sleep(0.2)
print(f"waited {time.monotonic() + 60 - deadline:.0f} s for the seal")
sent_bytes = sum(host.read_counters()[1] for host in cluster.hosts.values())
print(cluster.get_replica_states(), [x["reason"] for x in run.events if x.get("event") == "stalled"])
state = run.get_summary().get("state")
message = f"seal status {seal.poll()}, get state {state} after {run.get_duration():.0f} s, {sent_bytes} bytes sent"
exit_with_verdict(state != "complete" or seal.poll() != 0, message)

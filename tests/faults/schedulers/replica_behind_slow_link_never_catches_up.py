"""A replica behind a slow link never catches up, while it is shown as a ready follower.

Trigger: a follower starts with an empty disk behind a link of 1 Mbit/s. The catalog has about 1.5 MB,
which needs 12 s. CONTROL=1 uses 2 Mbit/s.
Expected: it has caught up within TIMEOUT_S.
Failure: each request of 1 MiB times out after 7 s and is sent again, without end.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
threshold = get_parameter("SNAPSHOT_THRESHOLD", "1MB")
cluster = SchedulerCluster(options=[f"--snapshot-threshold={threshold}"], has_hosts=True)
cluster.add_holder("holder")
source_directory = cluster.directory / "source"
source_directory.mkdir()
for index in range(5500):
    (source_directory / generate_bytes(120, index).hex()).write_bytes(b"x")
# The leader keeps the last 64 entries before a snapshot.
for _ in range(80):
    cluster.run_command("rm", "absent@v1", check=False)
cluster.publish_path("ocean@v1", source_directory, "holder")
cluster.run_command("seal", "ocean@v1")
time.sleep(1)
leader = cluster.get_leader()
committed_index = cluster.get_replica_states()[leader][2]
follower = next(name for name in cluster.schedulers if name != leader)
host = cluster.hosts[follower]
cluster.kill_server(follower)
cluster.empty_directory(follower)
host.limit_download("2mbit" if IS_CONTROL else "1mbit", "50ms")
initial_bytes, started_at, applied_index = host.read_counters()[0], time.monotonic(), 0
cluster.start_server(follower)
while applied_index < committed_index and time.monotonic() < started_at + get_parameter("TIMEOUT_S", 75):
    time.sleep(1)
    applied_index = cluster.get_replica_states()[follower][2] or 0
message = (
    f"applied index {applied_index} of {committed_index} after {time.monotonic() - started_at:.0f} s and"
    f" {host.read_counters()[0] - initial_bytes} received bytes; ready: {cluster.is_ready(follower)}"
)
exit_with_verdict(applied_index < committed_index, message)

"""A node that lacks one published file must not record its versions again after each seal.

Trigger: a node holds 100 versions, a file of each is deleted, and it attaches to a new leader. Other versions are sealed.
Expected: the packets per seal do not depend on the number of versions. CONTROL=1 deletes nothing.
"""

import time
from pathlib import Path

from recorder import wait_until
from replication_harness import IS_CONTROL, exit_with_verdict, start_cluster

VERSION_COUNT, SEAL_COUNT = 100, 5


def count_packets():
    return int(next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line).split()[2])


def count_packets_per_seal(label):
    """Return the packets beyond those of an idle cluster, whose number depends on the duration."""
    samples = [(time.monotonic(), count_packets())]
    time.sleep(5)
    samples.append((time.monotonic(), count_packets()))
    for index in range(SEAL_COUNT):
        cluster.publish_file(f"{label}@v{index}", b"a", "other")
        time.sleep(1)
    (idle_at, idle_count), (started_at, initial_count) = samples
    expected_count = (initial_count - idle_count) * (time.monotonic() - started_at) / (started_at - idle_at)
    return round((count_packets() - initial_count - expected_count) / SEAL_COUNT)


cluster = start_cluster("holder", "other")
paths = [cluster.publish_file(f"old@v{index}", b"a", "holder")[0] for index in range(VERSION_COUNT)]
baseline_count = count_packets_per_seal("before")
if not IS_CONTROL:
    for path in paths:
        path.unlink()
    wait_until(lambda: all(cluster.get_availability(f"old@v{index}")["unavailable_bytes"] for index in (0, 99)), "loss")
leader = cluster.get_leader()
cluster.kill_server(leader)
wait_until(cluster.get_leader, "new leader")
cluster.start_server(leader)
time.sleep(10)
packet_count = count_packets_per_seal("after")
print(f"packets per seal: {baseline_count} before, {packet_count} after")
exit_with_verdict(packet_count > baseline_count + VERSION_COUNT, "each seal makes the node record its versions")

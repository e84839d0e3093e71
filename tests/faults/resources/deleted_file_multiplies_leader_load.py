"""A node that lacks one published file must not record its versions again after each seal.

Trigger: a node holds 100 versions, a file of each is deleted, and it attaches to a new leader. Other versions are sealed.
Expected: the packets per seal do not depend on the number of versions. CONTROL=1 deletes nothing.
"""

import statistics
import time
from pathlib import Path

from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

VERSION_COUNT, SEAL_COUNT = 100, 5


def count_packets():
    return int(next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line).split()[2])


def count_packets_per_seal(label):
    """Return the median of the packets beyond those of an idle cluster, whose number depends on the duration.

    An election on a busy machine adds about 600 packets to one seal, whereas the bug adds some to each.
    """
    started_at, initial_count = time.monotonic(), count_packets()
    time.sleep(5)
    idle_rate, packet_counts = (count_packets() - initial_count) / (time.monotonic() - started_at), []
    for index in range(SEAL_COUNT):
        started_at, initial_count = time.monotonic(), count_packets()
        cluster.publish_file(f"{label}@v{index}", b"a", "other")
        time.sleep(1)
        packet_counts.append(count_packets() - initial_count - idle_rate * (time.monotonic() - started_at))
    return round(statistics.median(packet_counts))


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

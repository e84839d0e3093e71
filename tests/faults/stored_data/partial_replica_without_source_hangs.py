"""A partial replica whose holder cannot serve its segments pulls every group before it fails, and occupies its node.

Trigger: the only holder's file is missing, and its link has 1 Mbit/s free. Another node publishes the first MiB of that
GiB as a replica, and 2 s later a file of another version.
Expected: the replica fails with 1, and the other publication succeeds, within 30 s.
CONTROL=1 kills the holder instead.
"""

import time

from harness.power import run_with_timeout
from harness.recorder import MIB, Host
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

FILE_BYTES = 1024 * MIB

cluster = start_cluster("replica")
host = Host()
cluster.add_holder("holder", prefix=host.prefix)
path, piece = cluster.directory / "a", cluster.directory / "piece"
with open(path, "wb") as file:
    file.truncate(FILE_BYTES)
piece.write_bytes(bytes(MIB))
cluster.publish_path("ocean@v1", path, "holder")
cluster.run_command("seal", "ocean@v1")
host.limit_upload("1mbit")
if IS_CONTROL:
    cluster.stop_node("holder")
else:
    path.unlink()
time.sleep(3)
started_at, sent_bytes = time.monotonic(), host.read_counters()[1]
options = ["--node", cluster.directory / "replica", "--as=a", "--offset=0", "--file-size", FILE_BYTES]
replica = cluster.start_command("publish", "ocean@v1", piece, *options)
time.sleep(2)
status = run_with_timeout(cluster, 90, "publish", "other@v1", piece, *options[:2])
if status is not None:
    print(*replica.communicate(timeout=90))
duration_s = time.monotonic() - started_at
print(f"replica: status {replica.poll()} after {duration_s:.0f} s; {host.read_counters()[1] - sent_bytes} bytes sent")
exit_with_verdict(status != 0 or duration_s > 30, "the replica has occupied its node")

"""Bytes that have arrived, and wait for the output's disk, are reported as unavailable and end the request.

Trigger: writes to the output block for 35 s, and the only holder is killed after it has sent every byte.
Expected: status 0 once the disk answers, or at least received + unavailable bytes = requested bytes (G3).
Failure: status 3 lists bytes that the --allow-partial output contains. The report counts accepted responses as
missing, and `save_incomplete` waits for their writes only after `describe_unavailable` has fixed the result.
CONTROL=1 does not kill the holder.
"""

import sys
import time

from harness.recorder import Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import count_reported_bytes, describe_run, wait_for_acknowledgements
from harness.scale import mount_blocking_filesystem
from harness.script import IS_CONTROL

enter_namespaces()
cluster, host, data = Cluster(1), Host(), generate_bytes(4000)
cluster.add_holder("holder", prefix=host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
flag_path = mount_blocking_filesystem(cluster, "mount")
# The holder starts only after the state of the request has been written.
cluster.kill_server("holder")
run = cluster.start_get("data@v1", "mount/output", data, "--allow-partial")
wait_for_acknowledgements([run])
flag_path.write_text("write")
cluster.start_server("holder")
time.sleep(5)
if not IS_CONTROL:
    cluster.kill_server("holder")
time.sleep(30)
flag_path.unlink()
wait_for_runs([run], 60)
summary = run.get_summary()
assert summary["received_bytes"] == len(data), "the holder has not sent every byte"
print(f"{describe_run(run, run.started_at)}; the output is complete: {run.verify_output()}")
sys.exit(int(count_reported_bytes(summary) > 0))

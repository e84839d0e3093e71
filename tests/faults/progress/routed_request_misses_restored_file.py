"""A worker that is cut off from a holder must learn both that the holder has lost a file, and that the file is back.

Trigger: a worker cannot reach the only holder, whose file has been moved away. After the report the file is moved back.
Expected: a confirmed report within 30 s, and then a complete download through another node within 30 s.
"""

import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import describe_run

enter_namespaces()
cluster, data, holder_host, worker_host = Cluster(), generate_bytes(4 * MIB), Host(), Host()
cluster.add_holder("holder", prefix=holder_host.prefix)
cluster.add_holder("idle")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
path = cluster.directory / f"data@v1-0-{len(data)}.part"
moved_path = path.rename(path.with_suffix(".moved"))
worker_host.partition_from(holder_host)
run = cluster.start_get("data@v1", "output", data, "a", "--wait-for-holders=2m", prefix=worker_host.prefix)
wait_until(run.list_reports, "report")
time.sleep(max(0, run.started_at + 30 - time.monotonic()))
is_confirmed = any(event.get("confirmed") for event in run.events)
moved_path.rename(path)
wait_for_runs([run], 30)
print(f"confirmed: {is_confirmed}, {describe_run(run, run.started_at)}")
sys.exit(int(not (is_confirmed and run.get_summary().get("state") == "complete" and run.verify_output())))

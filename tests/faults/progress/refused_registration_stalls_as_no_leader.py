"""A request beyond a limit of the scheduler waits for its stall timeout (10 min), and blames a missing leader.

Trigger: 512,000 requests are active (their clients have crashed), and one more `cep get` starts.
Expected: status 4 with a message that names the limit; the leader replies "the maximum of 512000 active requests".
Failure: it downloads every byte without the scheduler, then reports `stalled` with `no_leader` until --stall-timeout.
The limit is never named. The limit of 4,096 sessions ("fail after 22 s") takes the same code path.
CONTROL=1 leaves the table empty.
"""

import sys

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, pin_to_cores, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders, fill_request_table
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(3, pin_to_cores(-1, -2, -3, -4)), generate_bytes(MIB)
add_holders(cluster, ["holder", "dead"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
cluster.publish_parts("other@v1", data[:1000], [("dead", 0, 1000)])
cluster.kill_server("dead")
if not IS_CONTROL:
    fill_request_table(cluster, "other@v1")
run = cluster.start_get("data@v1", "output", data)
wait_for_runs([run], 45)
print(f"leader: {cluster.get_leader()}; {describe_run(run, run.started_at)}")
print((cluster.directory / "workers.log").read_text())
summary = run.get_summary()
names_limit = "512000" in summary.get("error", "").replace(",", "")
sys.exit(int(summary.get("state") != "complete" and not names_limit))

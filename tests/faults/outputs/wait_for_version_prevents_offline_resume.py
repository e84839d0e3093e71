"""With --wait-for-version, as in the Slurm example, the rerun of an acknowledged request needs a leader.

Trigger: the task is preempted after its acknowledgement, and runs again while the schedulers are down.
Expected: "after 8 s without a leader it pulls from the holders that it knows".
CONTROL=1 leaves the option out.
"""

import sys

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, wait_for_acknowledgements
from harness.scale import add_holders
from harness.script import IS_CONTROL

OPTIONS = ["--download-limit=1MB", *([] if IS_CONTROL else ["--wait-for-version"])]

enter_namespaces()
cluster, data = Cluster(), generate_bytes(6 * MIB)
add_holders(cluster, ["holder"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
run = cluster.start_get("data@v1", "output", data, *OPTIONS)
wait_for_acknowledgements([run])
run.process.terminate()
assert run.process.wait() == 4, "the first run was not interrupted"
for name in cluster.schedulers:
    cluster.kill_server(name)
run = cluster.start_get("data@v1", "output", data, *OPTIONS)
wait_for_runs([run], 45)
print(describe_run(run, run.started_at))
sys.exit(int(not run.verify_output()))

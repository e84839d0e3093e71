"""The rerun that replaces a modified output waits only 3 s for a leader.

Trigger: a complete output is modified, and its command runs again with --overwrite during a scheduler pause of 5 s.
Expected: it waits 20 s for a leader, like any other request, and completes.
CONTROL=1 deletes the output and its state instead of modifying it.
"""

import shutil
import signal
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(), generate_bytes(MIB)
add_holders(cluster, ["holder"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
run = cluster.start_get("data@v1", "output", data, "--overwrite")
assert run.process.wait(60) == 0, "the first run has failed"
run.output.write_bytes(bytes(len(data)))
if IS_CONTROL:
    run.output.unlink()
    shutil.rmtree(f"{run.output}.cep")
for name in cluster.schedulers:
    cluster.processes[name].send_signal(signal.SIGSTOP)
run = cluster.start_get("data@v1", "output", data, "--overwrite")
time.sleep(5)
for name in cluster.schedulers:
    cluster.processes[name].send_signal(signal.SIGCONT)
wait_for_runs([run], 60)
print(describe_run(run, run.started_at), run.get_summary().get("error"))
sys.exit(int(not run.verify_output()))

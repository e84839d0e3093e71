"""With --wait-for-version, a rerun that cannot resume without a leader exits with 4 instead of waiting for one.

Trigger: a task is preempted, and `OUTPUT.cep/holders`, which is not synced, is empty, as after a power loss. The task
runs again while the schedulers are down for 50 s. CONTROL=1 deletes `holders`.
Expected: it "waits until the version is sealed and the cluster answers", and completes.
"""

import contextlib
import subprocess
import sys

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import describe_run, wait_for_acknowledgements
from harness.scale import add_holders
from harness.script import IS_CONTROL

OPTIONS = ["--download-limit=1MB", "--wait-for-version"]

enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
add_holders(cluster, ["holder"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
run = cluster.start_get("data@v1", "output", data, *OPTIONS)
wait_for_acknowledgements([run])
holders_path = cluster.directory / "output.cep/holders"
wait_until(holders_path.exists, "list of holders")
run.process.terminate()
assert run.process.wait() == 4, "the first run was not interrupted"
holders_path.write_bytes(b"")
if IS_CONTROL:
    holders_path.unlink()
for name in cluster.schedulers:
    cluster.kill_server(name)
run = cluster.start_get("data@v1", "output", data, *OPTIONS)
with contextlib.suppress(subprocess.TimeoutExpired):
    run.process.wait(50)
for name in cluster.schedulers:
    cluster.start_server(name)
wait_for_runs([run], 60)
print(describe_run(run, run.started_at), run.get_summary().get("error"))
sys.exit(int(not run.verify_output()))

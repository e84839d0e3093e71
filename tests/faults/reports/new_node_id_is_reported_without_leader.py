"""Without a leader, a download reports bytes that a holder serves under a new ID at its old address.

Trigger: the only holder loses its data directory, restarts at the same address, and publishes its file again. All
schedulers then fail, before a paused download has learned of the new ID.
Expected: status 0 without a report.
"""

import shutil
import signal
import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import describe_run

enter_namespaces()
cluster, host, data = Cluster(), Host(), generate_bytes(4 * MIB)
cluster.add_holder("holder", f"--listen={host.address}:7500", prefix=host.prefix)
path = cluster.directory / "a"
path.write_bytes(data)
cluster.publish_path("data@v1", path, "holder")
cluster.run_command("seal", "data@v1")
run = cluster.start_get("data@v1", "output", data, "a", "--range", f"0:{len(data)}", "--download-limit=500kB")
wait_until(lambda: run.get_maximum("received_bytes"), "progress")
run.process.send_signal(signal.SIGSTOP)
cluster.kill_server("holder")
shutil.rmtree(cluster.directory / "holder")
cluster.start_server("holder")
command = ("publish", "data@v1", path, "--node", cluster.directory / "holder")
wait_until(lambda: cluster.run_command(*command, check=False).returncode == 0, "second publication")
cluster.run_command("get", "data@v1", "-o", cluster.directory / "reference")
for name in cluster.schedulers:
    cluster.kill_server(name)
run.process.send_signal(signal.SIGCONT)
wait_for_runs([run], 45)
print(describe_run(run, run.started_at))
sys.exit(int(bool(run.list_reports()) or not run.verify_output()))

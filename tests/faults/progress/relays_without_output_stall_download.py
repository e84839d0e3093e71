"""A worker tries every relay whose COMMAND has consumed its output, although the holder is healthy and idle.

Trigger: 150 workers download the same tree of 8 MiB, and relay while their COMMAND runs. Their files are deleted, as
by `gunzip` in that COMMAND. One more worker starts.
Expected: "A failed source is replaced at once"; the holder sends the tree, which takes 2 s.
CONTROL=1 keeps the files.
"""

import shutil
import sys
import time

from harness.recorder import Cluster, Host, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

enter_namespaces()
cluster, holder_host, worker_host = Cluster(), Host(), Host()
add_holders(cluster, ["holder"], prefix=holder_host.prefix)
directory = cluster.directory / "memory"
run_shell(f"mkdir {directory}; mount -t tmpfs none {directory}; mkdir {directory}/files")
for index in range(64):
    (directory / "files" / str(index)).write_bytes(generate_bytes(128 << 10, index))
cluster.publish_path("data@v1", directory / "files", "holder")
cluster.run_command("seal", "data@v1")
holder_host.limit_upload("40mbit")
relays = [
    cluster.start_get("data@v1", f"memory/relay-{index}", b"", "--", "sleep", "999", prefix=worker_host.prefix)
    for index in range(get_parameter("RELAY_COUNT", 150))
]
wait_for_runs(relays, 120)
assert all(run.get_summary().get("state") == "complete" for run in relays), "a relay has not completed"
time.sleep(3)
if not IS_CONTROL:
    for relay in relays:
        shutil.rmtree(relay.output)
run = cluster.start_get("data@v1", "memory/output", b"", prefix=worker_host.prefix)
wait_for_runs([run], get_parameter("TIMEOUT_S", 45))
print(describe_run(run, run.started_at), run.get_summary().get("error"))
sys.exit(int(run.get_summary().get("state") != "complete"))

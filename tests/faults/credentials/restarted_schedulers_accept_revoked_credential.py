"""Schedulers that restart without a leader accept a revoked credential, and so do nodes that reach them.

Trigger: a reader is revoked during a download. All servers then restart, except one of three schedulers.
Expected: "the schedulers refuse them, and so does every node and relay that reaches a scheduler, also on open
connections and after a restart": `cep status` and the rerun of `cep get` exit with 1.
Failure: both exit with 0, and the revoked reader receives the remaining 20 MB.
CONTROL=1 restarts all three schedulers.
"""

import sys
import time

from harness.publishing import Cluster, enter_environment
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
data = generate_bytes(20 << 20)
cluster.publish_path("ocean@v1", cluster.write_file("thetao.bin", data), "holder")
cluster.run_command("seal", "ocean@v1")
reader_config = cluster.issue_credential("reader", "alice")
output = cluster.directory / "output"
download = cluster.start_command("get", "ocean@v1", "-o", output, "--download-limit=500kB", config=reader_config)
time.sleep(2)
scheduler_config = cluster.config.with_name("scheduler.toml")
assert cluster.run_logged("credential", "revoke", "alice", config=scheduler_config)[0] == 0, "revoke failed"
assert download.wait(15) == 1, "the revoked download did not exit with 1"
time.sleep(10)

for name in cluster.processes:
    cluster.processes[name].terminate()
    cluster.processes[name].wait()
for name in [*cluster.schedulers[: 3 if IS_CONTROL else 2], "holder"]:
    cluster.start_server(name)
time.sleep(12)
statuses = [
    cluster.run_logged("status", config=reader_config)[0],
    cluster.run_logged("get", "ocean@v1", "-o", output, "--timeout=40s", config=reader_config)[0],
]
print("the revoked reader has the complete output:", output.exists() and output.read_bytes() == data)
sys.exit(0 if statuses == [1, 1] else 1)

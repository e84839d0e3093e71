"""After a restart of its source, a drain can never finish on a target that had enough space.

Trigger: a node with 64 MiB drains to a node with a disk of 100 MiB, and is killed and restarted after three quarters.
It is down for OUTAGE_S. CONTROL=1 does not restart it.
Expected: the drain, or its rerun, exits with 0, and the restarted target alone serves the file.
Failure: both exit with 1 for lack of space. The incomplete copy stays until `cep rm`, and is never extended.
"""

import time

from harness.recorder import MIB, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

cluster = start_cluster("source", scheduler_count=1)
directory = cluster.directory / "target"
run_shell(f"mkdir {directory}; mount -t tmpfs -o size=100m tmpfs {directory}")
cluster.add_holder("target", "--download-limit", "10MB", "--cache-size", "0", "--trust-volatile-storage")
data = generate_bytes(64 * MIB)
cluster.publish_file("ocean@v1", data, "source")
drain, staging_path = cluster.start_command("drain", "source"), directory / "pinning.data"
if not IS_CONTROL:
    wait_until(lambda: staging_path.exists() and staging_path.stat().st_size > 48 * MIB, "partial download")
    cluster.kill_server("source")
    time.sleep(get_parameter("OUTAGE_S", 0))
    cluster.start_node("source")
error = drain.communicate(timeout=120)[1]
print(f"cep drain: status {drain.returncode} {error[-300:]}")
status, _ = cluster.run_json("drain", "source")
if status == 0:
    for name in ("source", "target"):
        cluster.stop_node(name)
    cluster.start_node("target")
    assert cluster.download_file("ocean@v1", data) == 0, "the target does not serve the file"
print(run_shell(f"du -sm {directory}; umount -l {directory}"))
exit_with_verdict(status != 0, f"the rerun of the drain has exited with {status}")

"""A pinned copy that the log has refused counts in the status, but nothing can use it.

Trigger: while `replicate` downloads to a node, the operator drains that node, and later cancels the
drain. The original holder is then lost. In the control, the drain starts after the replication.
Expected: `cep status`, `get --dry-run` and `cep get` agree.
Failure: the status shows two copies, and one after the loss. `--dry-run` exits with 0, and `cep get`
with 3. `ls --node` is empty.
"""

import time

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source")
cluster.add_holder("target", "--download-limit", "2MB")
data = generate_bytes(8 * MIB)
cluster.publish_file("ocean@v1", data, "source")
replication = cluster.start_command("replicate", "ocean@v1", "--copies", 2)
wait_until((cluster.directory / "target" / "pinning.data").exists, "download")
if IS_CONTROL:
    replication.wait()
assert cluster.run_json("drain", "target")[0] == 0, "the drain failed"
print("replicate status:", replication.wait())
cluster.run_command("drain", "target", "--cancel")
time.sleep(3)
print("availability:", cluster.get_availability("ocean@v1"), "ls --node:", cluster.list_holdings("target"))
cluster.stop_node("source")
availability = cluster.get_availability("ocean@v1")
dry_run_status = cluster.run_dry_run("ocean@v1")
get_status = cluster.download_file("ocean@v1", data)
exit_with_verdict(
    dry_run_status != get_status or (availability["unavailable_bytes"] == 0) != (get_status == 0),
    f"status {availability}, --dry-run status {dry_run_status}, get status {get_status}",
)

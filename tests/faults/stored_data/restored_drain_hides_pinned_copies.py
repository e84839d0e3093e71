"""After a restore, a node that was draining in the backup never records its pinned copies.

Trigger: the backup is taken while `target` is draining. That drain is cancelled, and `source` is drained
to `target` and retired. The schedulers are restored, and the operator follows docs/recovery.md: "Restart
the nodes, which record their pinned copies again. Repeat the drains." CONTROL=1 takes the backup after
the cancellation.
Expected: the version is readable, also after `cep drain target` has exited with 0 and `target` is stopped.
Failure: `cep get` exits with 3, and the drain exits with 0 without copying the only copy.
"""

import time

from harness.recorder import MIB, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, data = SchedulerCluster(), generate_bytes(MIB)
cluster.add_holder("source")
cluster.add_holder("target")
source_path = cluster.publish_file("ocean@v1", data, "source")
cluster.run_command("drain", "target")
cluster.create_backups("draining")
cluster.run_command("drain", "target", "--cancel")
cluster.create_backups("cancelled")
cluster.run_command("drain", "source")
cluster.kill_server("source")
source_path.unlink()
cluster.restore_backups("cancelled" if IS_CONTROL else "draining")
cluster.kill_server("target")
cluster.start_server("target")
cluster.add_holder("spare")
cluster.wait_for_nodes("target")
time.sleep(7)
result_before = cluster.download_file("ocean@v1", data)
drain_status = cluster.run_command("drain", "target", check=False).returncode
if drain_status == 0:
    cluster.kill_server("target")
result_after = cluster.download_file("ocean@v1", data)
message = f"get status {result_before[0]}, drain status {drain_status}, then get status {result_after[0]}"
exit_with_verdict(result_before != (0, True) or result_after != (0, True), message)

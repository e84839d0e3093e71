"""A replaced machine that returns with an empty disk during a partition ends its healthy successor.

Trigger: scheduler-1 has been replaced. Its former machine starts with an empty disk while it and
scheduler-0 are cut off from the majority. CONTROL=1 leaves out the partition.
Expected: "If the old machine returns, the others refuse it, and it exits with an error" (docs/recovery.md).
Failure: scheduler-0 alone records a move back. After the partition, the successor exits as replaced, also
at each later start.
"""

import time

from harness.recorder import enter_namespaces
from harness.replacement import ReplacedCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = ReplacedCluster()
if not IS_CONTROL:
    cluster.partition_sites()
time.sleep(7)
cluster.start_server("retired")
time.sleep(8)
cluster.end_partition()
time.sleep(10)
statuses = {name: cluster.processes[name].poll() for name in ("retired", "scheduler-1")}
for name in statuses:
    print(name, cluster.read_log(name, 1))
if statuses["scheduler-1"] is not None:
    cluster.start_server("scheduler-1")
    print("restart of the successor:", cluster.processes["scheduler-1"].wait(20))
exit_with_verdict(statuses["retired"] is None or statuses["scheduler-1"] is not None, f"exit statuses {statuses}")

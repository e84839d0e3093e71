"""Scrub, replicate and drain count a copy whose index is already damaged on disk.

Trigger: one byte of `N.segments` of a running replica holder changes. The operator then runs `scrub`,
`replicate --copies 2`, and `drain` of the other holder, and retires that. The replica holder restarts.
Expected: a command reports or repairs the damage, or the version stays readable.
Failure: all three exit with 0. After the plain restart, the version has no copy and `cep get` exits with 3.
With PINNED=1, both indexes of a pinned copy are damaged, which cannot be published again.
"""

import os

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster = start_cluster("source", "replica")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "source", *([] if os.environ.get("PINNED") == "1" else ["replica"]))
assert cluster.run_json("replicate", "ocean@v1", "--copies", 2)[0] == 0, "the replication failed"
if not IS_CONTROL:
    for pattern in ("*.segments", "*.mirror"):
        for path in cluster.list_node_files("replica", pattern):
            flip_byte(path, 30)
commands = [("scrub", "ocean@v1"), ("replicate", "ocean@v1", "--copies", 2), ("drain", "source")]
statuses = [cluster.run_json(*command)[0] for command in commands]
cluster.stop_node("source")
cluster.stop_node("replica")
cluster.start_node("replica")
is_lost = statuses[-1] == 0 and cluster.download_file("ocean@v1", data) != 0
exit_with_verdict(is_lost, f"statuses {statuses}, and the version is unavailable after a restart")

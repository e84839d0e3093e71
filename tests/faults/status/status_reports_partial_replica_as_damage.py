"""`cep status` and the status page report damage on a node whose partial replica is intact.

Trigger: a node publishes the first quarter of a sealed file as a replica. CONTROL=1 publishes all of it.
Expected: `damaged_bytes` is 0, as `cep scrub` says, and `cep ls --node` lists the published bytes.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("original", "replica", scheduler_count=1)
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "original")
end = len(data) if IS_CONTROL else MIB
assert cluster.publish_piece("ocean@v1", data, "replica", 0, end)[0].returncode == 0, "the replica was refused"
assert cluster.run_json("scrub", "ocean@v1")[0] == 0, "the scrub has found damage"
time.sleep(1)
print("holdings:", cluster.list_holdings("replica"))
damaged_bytes = cluster.list_nodes("replica")[0]["damaged_bytes"]
exit_with_verdict(damaged_bytes > 0, f"the status has {damaged_bytes} damaged bytes")

"""A replica of a part of a segment is refused although running holders serve the whole segment.

Trigger: two nodes publish the two halves of a sealed file as replicas. The original holder is drained
with status 0 and stopped. A third node publishes another piece. In the control, the holder keeps running.
Expected: status 0, since every byte of the segment has a running holder and `cep get` succeeds.
Failure: status 1, "no holder serves the rest of their segment; start a holder".
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "first", "second", "third")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "source")
for node, start, end in (("first", 0, 1234567), ("second", 1234567, len(data))):
    assert cluster.publish_piece("ocean@v1", data, node, start, end)[0].returncode == 0
assert cluster.run_json("drain", "source")[0] == 0, "the drain failed"
if not IS_CONTROL:
    cluster.stop_node("source")
assert cluster.download_file("ocean@v1", data) == 0, "the replicas do not serve"
result, _ = cluster.publish_piece("ocean@v1", data, "third", 3500000, len(data))
exit_with_verdict(result.returncode != 0, f"publish status {result.returncode}: {result.stderr.strip()}")

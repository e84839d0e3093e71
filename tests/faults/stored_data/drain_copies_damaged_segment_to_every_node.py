"""A drain copies a segment with one damaged group to a further node in every retry pass.

Trigger: one byte of the only copy of a 32 MiB file changes, and its node is drained twice.
Expected: status 3, with the intact bytes copied once. The second drain transfers nothing.
Failure: each drain copies the whole segment to 5 further nodes. Only `cep rm` frees that space.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

targets = [f"target-{index}" for index in range(10)]
cluster = start_cluster("source", *targets)
data = generate_bytes(32 * MIB)
[path] = cluster.publish_file("ocean@v1", data, "source")
if not IS_CONTROL:
    flip_byte(path, 5 * MIB)
copied_bytes = []
for _ in range(2):
    status, summary = cluster.run_json("drain", "source")
    assert status == (0 if IS_CONTROL else 3), f"drain status {status}"
    copied_bytes.append(summary["copied_bytes"])
    print("nodes with pinned copies:", sum(bool(cluster.list_holdings(name)) for name in targets))
exit_with_verdict(
    copied_bytes[0] > len(data) or copied_bytes[1] > 0,
    f"two drains of {len(data)} bytes copied {copied_bytes} bytes",
)

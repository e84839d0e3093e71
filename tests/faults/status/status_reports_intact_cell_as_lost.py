"""`cep status` and the metrics report bytes without a copy, although each has one, in a version above 8 GiB.

Trigger: two nodes publish the halves of a file as replicas, and the original holder is drained and stopped. The cut is
inside a cell. CONTROL=1 keeps the version below 8 GiB.
Expected: `unavailable_bytes` is 0, as scrub, dry run and download say.
"""

import os

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import GROUP_BYTES, start_cluster

cluster = start_cluster("original", "left", "right", scheduler_count=1)
directory = cluster.directory / "sparse"
directory.mkdir()
(directory / "0").touch()
os.truncate(directory / "0", 256 * MIB)
for index in range(1, 2 if IS_CONTROL else 36):
    os.link(directory / "0", directory / str(index))
cluster.publish_path("ocean@v1", directory, "left")
data, cut = generate_bytes(2 * MIB), MIB + GROUP_BYTES
cluster.publish_file("ocean@v1", data, "original")
for holder, start, end in (("left", 0, cut), ("right", cut, len(data))):
    assert cluster.publish_piece("ocean@v1", data, holder, start, end)[0].returncode == 0, "a replica was refused"
assert cluster.run_json("drain", "original")[0] == 0, "the drain has failed"
cluster.stop_node("original")
assert cluster.run_dry_run("ocean@v1") == cluster.download_file("ocean@v1", data) == 0, "some bytes are unavailable"
unavailable_bytes = cluster.get_availability("ocean@v1")["unavailable_bytes"]
exit_with_verdict(unavailable_bytes > 0, f"the status has {unavailable_bytes} unavailable bytes")

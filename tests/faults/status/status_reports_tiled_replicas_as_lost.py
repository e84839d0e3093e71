"""`cep status` and the metrics report a loss although two strided replicas together serve every byte.

Trigger: in a version above 8 GiB, two nodes publish alternate tiles of a 64 MiB file as replicas, and the original
holder is drained and stopped. Each node has over 1,024 partial cells. CONTROL=1 uses a file of 16 MiB.
Expected: `unavailable_bytes` is 0, as the dry run and the download say.
"""

import os

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import GROUP_BYTES, start_cluster

cluster = start_cluster("original", "left", "right", scheduler_count=1)
directory, selection = cluster.directory / "sparse", cluster.directory / "selection.csv"
directory.mkdir()
(directory / "0").touch()
os.truncate(directory / "0", 256 * MIB)
for index in range(1, 36):
    os.link(directory / "0", directory / str(index))
cluster.publish_path("ocean@v1", directory, "left")
data = generate_bytes((16 if IS_CONTROL else 64) * MIB)
cluster.publish_file("ocean@v1", data, "original")
for index, holder in enumerate(("left", "right")):
    path = cluster.directory / f"{holder}.bin"
    path.write_bytes(data)
    selection.write_text(f"{index * GROUP_BYTES},{GROUP_BYTES},{2 * GROUP_BYTES},{len(data) // (2 * GROUP_BYTES)}")
    cluster.publish_path("ocean@v1", path, holder, "--as=a", "--selection", selection)
assert cluster.run_json("drain", "original")[0] == 0, "the drain has failed"
cluster.stop_node("original")
assert cluster.run_dry_run("ocean@v1") == cluster.download_file("ocean@v1", data, 150) == 0, "some bytes are unavailable"
unavailable_bytes = cluster.get_availability("ocean@v1")["unavailable_bytes"]
exit_with_verdict(unavailable_bytes > 0, f"the status has {unavailable_bytes} unavailable bytes")

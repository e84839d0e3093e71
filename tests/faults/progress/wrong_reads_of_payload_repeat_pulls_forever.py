"""A download to a disk whose reads return wrong bytes must end.

Trigger: a tree is downloaded from a holder that sends 200 kB/s, so its blocks are verified against their stored neighbors.
All reads of the large file in the payload return zeros. CONTROL=1 leaves that out.
Expected: status 1, after the limit of repairs.
"""

import os

from harness import recorder
from harness.downloads import publish_files
from harness.recorder import generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

os.environ["CEP_AGENT"] = "off"
recorder.enter_namespaces()
cluster = recorder.Cluster(1)
cluster.add_holder("holder-0", "--upload-limit=200kB")
publish_files(cluster, "ocean@v1", {"grid.nc": b"grid", "thetao.nc": generate_bytes(1_000_000)})
root = cluster.directory / "shared"
mount_view(root, cluster.directory / "view")
if not IS_CONTROL:
    (root / "thetao.nc.zeros").touch()
run = cluster.start_get("ocean@v1", "view/ocean", None)
wait_for_runs([run], 120)
summary = run.get_summary()
exit_with_verdict(
    summary.get("state") != ("complete" if IS_CONTROL else "error"),
    f"after {run.get_duration():.0f} s: {summary or run.events[-1]}",
)

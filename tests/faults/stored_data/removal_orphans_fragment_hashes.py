"""`cep rm` of a version with a partial replica leaves its hashes in `orphaned/` for good.

Trigger: a node publishes half of a sealed file, and the version is removed. In the control, it publishes all of it.
Expected: the node deletes its hashes.
Failure: `is_version_file` lacks `N.backup`, so the directory is orphaned, with a warning that no removal confirms it.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("holder", "replica")
data = generate_bytes(8 * MIB)
cluster.publish_file("ocean@v1", data, "holder")
assert cluster.publish_piece("ocean@v1", data, "replica", 0, len(data) if IS_CONTROL else 4 * MIB)[0].returncode == 0
cluster.run_command("rm", "ocean@v1")
time.sleep(4)
paths = [x for name in ("versions", "orphaned") for x in (cluster.directory / "replica").glob(f"{name}/*/*")]
exit_with_verdict(bool(paths), f"files remain: {[str(x.relative_to(cluster.directory)) for x in paths]}")

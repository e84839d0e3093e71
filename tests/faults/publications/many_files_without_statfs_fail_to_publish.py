"""A publication of many files fails on a file system that does not implement `statfs`.

Trigger: 300 files of such a FUSE file system are published at once. CONTROL=1 publishes 100.
Expected: status 0. Failure: "cannot sync: Function not implemented".
"""

import sys

from harness.fuse_disk import FuseDisk
from harness.recorder import Cluster, enter_namespaces, generate_bytes
from harness.script import IS_CONTROL

enter_namespaces()
cluster, files = Cluster(), {str(index): generate_bytes(1000, index) for index in range(100 if IS_CONTROL else 300)}
disk, link_directory = FuseDisk(cluster.directory / "disk", files), cluster.directory / "links"
cluster.add_holder("holder")
link_directory.mkdir()
for name in files:
    (link_directory / name).symlink_to(disk.mount_point / name)
options = ["--node", cluster.directory / "holder", "--follow-external-links"]
result = cluster.run_command("publish", "data@v1", link_directory, *options, check=False)
print(f"status {result.returncode}: {result.stderr[-200:]}")
sys.exit(int(result.returncode != 0))

"""A file that the node may not read is sealed, or accepted as a replica.

Trigger: the node lacks the capability to override permissions, and the second file of a directory has mode 0.
Expected: the publication, the seal and the replica each fail while the file is unreadable.
CONTROL=1 leaves the capability to the node, and expects all three to succeed.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
prefix = [] if IS_CONTROL else ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
cluster.add_holder("holder", prefix=prefix)
cluster.write_file("run/a", b"readable")
path = cluster.write_file("run/b", b"unreadable")
publish = ["publish", "ocean@v1", path.parent, "--node", cluster.directory / "holder"]
is_failed = False
for arguments in (publish, ["seal", "ocean@v1"], publish):
    path.chmod(0)
    is_failed |= (cluster.run_logged(*arguments)[0] == 0) != IS_CONTROL
    path.chmod(0o644)
    cluster.run_command(*arguments)
sys.exit(int(is_failed))

"""A removed name cannot be sealed again if two of its publications, of which one covers the other, change their order.

Trigger: one node publishes a file and then its first half, and after `cep rm` the half and then the file.
CONTROL=1 keeps the order.
Expected: the second seal exits with 0.
Failure: status 2, because the file has replaced its half, and the digest covers the cuts.
"""

import sys

from harness.publishing import Cluster, enter_environment
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster(1)
cluster.add_holder("holder")
path = cluster.write_file("a", bytes(1000))
option_lists = [[], ["--selection", cluster.write_file("half.csv", b"0,500")]]
for options in option_lists:
    cluster.publish_path("ocean@v1", path, "holder", *options)
cluster.run_command("seal", "ocean@v1")
cluster.run_command("rm", "ocean@v1")
for options in option_lists if IS_CONTROL else reversed(option_lists):
    cluster.publish_path("ocean@v1", path, "holder", *options)
status, output = cluster.run_logged("seal", "ocean@v1")
assert status == 0 or "another digest" in output, "unexpected error"
sys.exit(int(status != 0))

"""A seal accepts a file that has changed since its publication, because a power loss has reset its timestamps.

Trigger: after `cep publish`, a program overwrites 4 KiB of the file in place and calls `fdatasync`, which does not write
timestamps. The node's machine then loses power. CONTROL=1 only kills the node.
Expected: the seal exits with 2, "has changed since its publication".
Failure: it exits with 0. The only copy is `corrupt`, and the name can never be sealed with the file's content.
"""

import os
import time

from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("holder")
path = cluster.directory / "holder" / "a"
path.write_bytes(generate_bytes(MIB))
cluster.publish_path("ocean@v1", path, "holder")
time.sleep(1)
run_shell(f"sync -f {path}")
with open(path, "r+b", buffering=0) as file:
    file.write(bytes(4096))
    os.fdatasync(file.fileno())
if not IS_CONTROL:
    cluster.cut_power(["holder"], lambda: None, 0)
cluster.stop_node("holder")
cluster.start_node("holder")
assert path.read_bytes()[:4096] == bytes(4096), "the change has not reached the disk"
result = cluster.run_command("seal", "ocean@v1", check=False)
print(f"cep seal: status {result.returncode} {result.stdout}{result.stderr}")
if result.returncode == 0:
    cluster.download_file("ocean@v1", generate_bytes(MIB))
exit_with_verdict(result.returncode != 2, "the seal has accepted a changed file")

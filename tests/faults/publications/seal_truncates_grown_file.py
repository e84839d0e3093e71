"""A file that has grown since its publication as a whole is sealed without its tail.

Trigger: a directory is published, and its writer appends to a file before the seal. CONTROL=1 overwrites a byte too.
Expected: the seal exits with 2 and names the changed file, so that the version can still get the complete one.
"""

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", scheduler_count=1)
data, path = generate_bytes(100_000), cluster.directory / "run" / "a"
path.parent.mkdir()
path.write_bytes(data[:50_000])
cluster.publish_path("ocean@v1", path.parent, "holder")
with open(path, "ab") as file:
    file.write(data[50_000:])
if IS_CONTROL:
    flip_byte(path, 0)
if run_logged(cluster, "seal", "ocean@v1", "--expect-files", 1).returncode == 2:
    exit_with_verdict(False, "")
run_logged(cluster, "publish", "ocean@v1", path.parent, "--node", cluster.directory / "holder")
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the sealed file lacks its tail")

"""A scrub reports all files of a read-only file system as unavailable if one has had a `chmod`.

Trigger: one of four durable, sealed files has had a `chmod`. Later, ext4 aborts. CONTROL=1 has no `chmod`.
Expected: the scrub reports no unavailable byte, since all are on the disk, and a download succeeds.
A replication does not count the file that cannot be synced.
"""

from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.upgrades import run_logged

enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("failing")
data, directory = generate_bytes(MIB), cluster.directory / "failing"
(directory / "run").mkdir()
for name in "abcd":
    (directory / "run" / name).write_bytes(data)
cluster.publish_path("ocean@v1", directory / "run", "failing")
cluster.run_command("seal", "ocean@v1")
if not IS_CONTROL:
    (directory / "run/d").chmod(0o444)
run_shell(f"sync -f {directory}; mount -o remount,errors=remount-ro {directory}; mount -o remount,abort {directory}")
status = run_logged(cluster, "scrub", "ocean@v1").returncode
assert cluster.download_file("ocean@v1", data) == 0, "the file is unreadable"
is_counted = run_logged(cluster, "replicate", "ocean@v1", "--copies", "1").returncode == 0
exit_with_verdict(status == 3 or is_counted != IS_CONTROL, f"scrub exits with {status}; all files count: {is_counted}")

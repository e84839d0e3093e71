"""A drain counts a published file on tmpfs as the remaining copy, and a reboot of its host then loses the data.

Trigger: a second node has published a replica from tmpfs. The first node is drained and lost, and the second restarts
with an empty tmpfs. COMMAND=replicate runs `cep replicate --copies 2` in place of the drain.
Expected: the bytes are still served.
CONTROL=1 keeps the replica on the disk.
"""

from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

cluster = start_cluster("retired", "holder", scheduler_count=1)
data, mount_point = generate_bytes(5 * MIB), cluster.directory / "memory"
mount_point.mkdir()
mount_empty_tmpfs = "true" if IS_CONTROL else f"mount -t tmpfs tmpfs {mount_point}"
run_shell(mount_empty_tmpfs)
try:
    (mount_point / "a").write_bytes(data)
    cluster.publish_path("ocean@v1", mount_point / "a", "holder")
    cluster.publish_file("ocean@v1", data, "retired")
    commands = {"drain": ["drain", "retired"], "replicate": ["replicate", "ocean@v1", "--copies=2"]}
    command = commands[get_parameter("COMMAND", "drain")]
    assert cluster.run_json(*command)[0] == 0, "the command has failed"
    status, summary = cluster.run_json(*command)
    if status or summary["copied_bytes"]:
        exit_with_verdict(True, "a second run has failed, or has copied bytes")
    cluster.stop_node("retired")
    cluster.stop_node("holder")
    run_shell(mount_empty_tmpfs)
    cluster.start_node("holder")
    exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "the only remaining copy was in memory")
finally:
    run_shell(f"umount --lazy --quiet {mount_point} {mount_point} || true")

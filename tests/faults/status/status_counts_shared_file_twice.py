"""The status counts a file once for each node that publishes it, although its loss takes all those copies.

Trigger: three nodes publish one file, a hard link of it, or overlapping parts of it. Then they restart and get pinned copies.
Expected: `single_copy_bytes` has exactly the bytes that `cep replicate --copies 2` copies. Separate files count twice.
"""

import time

from harness.recorder import MIB, generate_bytes
from harness.script import exit_with_verdict
from harness.storage import start_cluster

DATA = generate_bytes(4 * MIB)
cluster, problems = start_cluster("a", "b", "c", scheduler_count=1), []


def check_single_bytes(version, expected_bytes, description):
    expected, deadline = {"single_copy_bytes": expected_bytes, "unavailable_bytes": 0}, time.monotonic() + 15
    while (actual := cluster.get_availability(version)) != expected and time.monotonic() < deadline:
        time.sleep(0.2)
    if actual != expected:
        problems.append(f"{version} has {actual} {description}")


path, link_path = cluster.directory / "shared", cluster.directory / "link"
path.write_bytes(DATA)
link_path.hardlink_to(path)
for node, node_path in zip("abc", (path, path, link_path), strict=True):
    cluster.publish_path("whole@v1", node_path, node, "--as=a")
cluster.run_command("seal", "whole@v1")
# The nodes share the first half, and the second half has a separate file on node c.
cluster.publish_path("parts@v1", path, "a", "--as=a")
(selection_path := cluster.directory / "selection.csv").write_text(f"file,offset,length\na,0,{2 * MIB}\n")
cluster.publish_path("parts@v1", path, "b", "--as=a", "--selection", selection_path)
cluster.publish_piece("parts@v1", DATA, "c", 2 * MIB, 4 * MIB)[0].check_returncode()
cluster.run_command("seal", "parts@v1")
cluster.publish_file("separate@v1", DATA, "a", "b")
single_bytes = {"whole@v1": 4 * MIB, "parts@v1": 2 * MIB, "separate@v1": 0}
for version, byte_count in single_bytes.items():
    check_single_bytes(version, byte_count, "after the seal")

cluster.stop_node("a")
check_single_bytes("whole@v1", 4 * MIB, "without node a")
cluster.start_node("a")
for version, byte_count in single_bytes.items():
    check_single_bytes(version, byte_count, "after a restart")
    status, summary = cluster.run_json("replicate", version, "--copies=2")
    if (status, summary["copied_bytes"]) != (0, byte_count):
        problems.append(f"{version}: status {status} after {summary['copied_bytes']} copied bytes")
    check_single_bytes(version, 0, "after its replication")
exit_with_verdict(bool(problems), "; ".join(problems))

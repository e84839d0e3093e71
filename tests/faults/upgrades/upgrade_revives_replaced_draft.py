"""A seal includes a replaced draft if the publication that replaced it predates the upgrade, is superseded, and is lost.

Trigger: the previous release publishes a draft of `a`, and then a directory with `a` and `b`. After the upgrade, the
directory is published without `a`, and the second index is damaged. CONTROL=1 has no damage.
Expected: "A replaced part never returns": the seal exits with 2, or the version has only `b`.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte
from harness.upgrades import run_logged, start_old_cluster, upgrade_cluster

cluster = start_old_cluster("holder")
draft, directory = cluster.directory / "draft", cluster.directory / "run"
draft.write_text("draft")
directory.mkdir()
for name in "ab":
    (directory / name).write_text("final")
cluster.publish_path("ocean@v1", draft, "holder", "--as=a")
cluster.publish_path("ocean@v1", directory, "holder")
upgrade_cluster(cluster)
(directory / "a").unlink()
cluster.publish_path("ocean@v1", directory, "holder")
cluster.stop_node("holder")
if not IS_CONTROL:
    flip_byte(cluster.list_node_files("holder", "2.parts")[0], 40)
cluster.start_node("holder")
run_logged(cluster, "seal", "ocean@v1")
content = run_logged(cluster, "get", "ocean@v1", "a", "-o", "-").stdout
exit_with_verdict(content == "draft", "the replaced part was sealed")

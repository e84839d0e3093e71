"""A plain `cep seal` includes a replaced part if the publication that replaced it is lost and has been superseded.

Trigger: a draft of `a` is replaced by a directory with `a` and `b`. The directory is published again without `a`, so
`a` leaves the version. One byte of the second index is then damaged. CONTROL=1 has no damage.
Expected: "A replaced part never returns": the seal exits with 2, or the version has only `b`.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", scheduler_count=1)
draft, directory = cluster.directory / "draft", cluster.directory / "run"
draft.write_text("draft")
directory.mkdir()
for name in "ab":
    (directory / name).write_text("final")
cluster.publish_path("ocean@v1", draft, "holder", "--as=a")
cluster.publish_path("ocean@v1", directory, "holder")
(directory / "a").unlink()
cluster.publish_path("ocean@v1", directory, "holder")
cluster.stop_node("holder")
if not IS_CONTROL:
    flip_byte(cluster.list_node_files("holder", "2.parts")[0], 40)
cluster.start_node("holder")
run_logged(cluster, "seal", "ocean@v1")
content = run_logged(cluster, "get", "ocean@v1", "a", "-o", "-").stdout
exit_with_verdict(content == "draft", "the replaced part was sealed")

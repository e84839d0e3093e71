"""A plain seal includes a superseded file after a lost publication is repeated under another spelling of its path.

Trigger: the link `latest` is published while it names `run1` with `a` and `b`, and again for `run2` with only `a`. The
second index is damaged, and the operator publishes `run2` again. CONTROL=1 has no damage.
Expected: "A replaced part never returns": the seal exits with 2, or the version has only `a`.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", scheduler_count=1)
link = cluster.directory / "latest"
for run_name, file_names in ("run1", "ab"), ("run2", "a"):
    directory = cluster.directory / run_name
    directory.mkdir()
    for name in file_names:
        (directory / name).write_text(run_name)
    link.unlink(missing_ok=True)
    link.symlink_to(directory)
    cluster.publish_path("ocean@v1", link, "holder")
cluster.stop_node("holder")
if not IS_CONTROL:
    flip_byte(cluster.list_node_files("holder", "2.parts")[0], 40)
cluster.start_node("holder")
run_logged(cluster, "seal", "ocean@v1", "--dry-run")
cluster.publish_path("ocean@v1", cluster.directory / "run2", "holder")
run_logged(cluster, "seal", "ocean@v1")
content = run_logged(cluster, "get", "ocean@v1", "b", "-o", "-").stdout
exit_with_verdict(content == "run1", "the superseded file was sealed")

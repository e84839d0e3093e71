"""`--ignore-lost-parts` seals a superseded draft if another path has the layout of the lost publication.

Trigger: the link `latest` is published with drafts of `a` and `b`, and again for a directory with only `a`.
That index is damaged, and `a` is published from a copy. The node with the final `b` is down at the seal.
CONTROL=1 has no damage.
Expected: "A replaced part never returns", so `--expect-files 2` fails.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "other-holder", scheduler_count=1)
link = cluster.directory / "latest"
for name, content in {"run1/a": "draft", "run1/b": "draft", "run2/a": "final", "a": "final", "b": "final"}.items():
    (cluster.directory / name).parent.mkdir(exist_ok=True)
    (cluster.directory / name).write_text(content)
for run_name in "run1", "run2":
    link.unlink(missing_ok=True)
    link.symlink_to(run_name)
    cluster.publish_path("ocean@v1", link, "holder")
cluster.publish_path("ocean@v1", cluster.directory / "b", "other-holder")
if not IS_CONTROL:
    flip_byte(cluster.list_node_files("holder", "2.parts")[0], 40)
cluster.publish_path("ocean@v1", cluster.directory / "a", "holder")
cluster.stop_node("other-holder")
run_logged(cluster, "seal", "ocean@v1", "--ignore-lost-parts", "--expect-files", 2)
content = run_logged(cluster, "get", "ocean@v1", "b", "-o", "-").stdout
exit_with_verdict(content == "draft", "the superseded draft was sealed")

"""`cep seal --ignore-lost-parts` demands a draft that a later, intact publication has replaced.

Trigger: a node publishes a draft of `a`, the final `a`, and `b`, whose index is then damaged. The draft is deleted. As
documented, `b` is published on another node, and the final `a` again. CONTROL=1 has no draft.
Expected: the seal succeeds, since every current part of the node was published after the lost publication.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "spare", scheduler_count=1)
for content, name in [("draft", "a"), ("final", "a"), ("other", "b")][IS_CONTROL:]:
    (cluster.directory / content).write_text(content)
    cluster.publish_path("ocean@v1", cluster.directory / content, "holder", "--as", name)
(cluster.directory / "draft").unlink(missing_ok=True)
flip_byte(cluster.list_node_files("holder", "*.parts")[-1], 40)
cluster.publish_path("ocean@v1", cluster.directory / "other", "spare", "--as=b")
cluster.publish_path("ocean@v1", cluster.directory / "final", "holder", "--as=a")
result = run_logged(cluster, "seal", "ocean@v1", "--ignore-lost-parts", "--expect-files", 2)
exit_with_verdict(result.returncode != 0, "the documented remedy does not seal")

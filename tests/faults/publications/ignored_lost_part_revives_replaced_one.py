"""`cep seal --ignore-lost-parts` seals a part that an acknowledged publication has replaced.

Trigger: a draft of `a` is replaced by a corrected file on the same node. One byte of the newer index is then damaged.
The operator seals with `--ignore-lost-parts` and both totals, because another node is dead. CONTROL=1 has no damage.
Expected: "A replaced part never returns": the seal exits with 2, or has the corrected content.
"""

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder", "dead", scheduler_count=1)
for content in ("draft", "final", "other"):
    (cluster.directory / content).write_text(content)
for content in ("draft", "final"):
    cluster.publish_path("ocean@v1", cluster.directory / content, "holder", "--as=a")
for holder in ("dead", "holder"):
    cluster.publish_path("ocean@v1", cluster.directory / "other", holder, "--as=b")
cluster.stop_node("dead")
if not IS_CONTROL:
    flip_byte(cluster.list_node_files("holder", "2.parts")[0], 40)
run_logged(cluster, "seal", "ocean@v1", "--ignore-lost-parts", "--expect-files", 2, "--expect-bytes", 10)
content = cluster.run_command("get", "ocean@v1", "a", "-o", "-", check=False).stdout
exit_with_verdict(content == "draft", "the replaced part was sealed")

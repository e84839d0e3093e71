"""A version with a file name near the documented 4,096 bytes cannot be downloaded as a tree.

Trigger: a file name of 4,090 bytes with components of 200 bytes. CONTROL=1 uses 3,000 bytes.
Expected: status 0, or status 2 from `publish` with a message that names a limit.
Failure: `publish` and `seal` succeed, and every `cep get` of the tree exits with 1 (File name too long).
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
name = (("d" * 200 + "/") * 21)[: 3000 if IS_CONTROL else 4090]
source = cluster.directory / "source"
source.write_text("content")
node = cluster.directory / "holder-0"
cluster.run_command("publish", "ocean@v1", source, "--node", node, "--as", name, check=False)
publish_files(cluster, "ocean@v1", {"a": b"a", "b": b"b"})
status, summary = run_get(cluster, "ocean@v1", "--output", cluster.directory / "output")
exit_with_verdict(status != 0, f"status {status}: {summary.get('error', '')[-60:]}")

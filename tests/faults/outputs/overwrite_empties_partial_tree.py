"""The case of overwrite_empties_partial_output.py, for a tree, which has no index.

Trigger: a job always passes `--overwrite --allow-partial`, and has a partial tree. Its holders die, `request` and
`journal` are truncated, and the same command runs again. `payload` still has the same file as the output.
CONTROL=1 truncates only the journal.
Expected: the tree keeps its file, as in the control.
Failure: the tree is empty.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(holder_count=2)
publish_files(cluster, "ocean@v1", {"a": generate_bytes(MIB, 1)}, is_sealed=False)
publish_files(cluster, "ocean@v1", {"b": generate_bytes(MIB, 2)}, "holder-1")
output = cluster.directory / "out"
arguments = ["ocean@v1", "-o", output, "--overwrite", "--allow-partial"]
cluster.kill_server("holder-1")
assert run_get(cluster, *arguments)[0] == 3 and (output / "a").exists()
cluster.kill_server("holder-0")
for name in ["journal"] if IS_CONTROL else ["journal", "request"]:
    (cluster.directory / "out.cep" / name).write_bytes(b"")
status, _ = run_get(cluster, *arguments)
exit_with_verdict(not (output / "a").exists(), f"status {status}; files {[path.name for path in output.iterdir()]}")

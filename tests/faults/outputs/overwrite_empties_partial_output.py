"""With `--overwrite`, a partial output is emptied if the request file is lost together with the journal.

Trigger: a job always passes `--overwrite --allow-partial`. The only holder dies, so the partial output is the last
copy. `request` and `journal` are truncated, and the same command runs again. The index still names the digest.
CONTROL=1 truncates only the journal.
Expected: the partial output keeps its bytes, as in the control.
Failure: the output has 0 bytes.
"""

from harness.downloads import publish_files, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
expected = generate_bytes(16 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
options = ["--overwrite", "--allow-partial", "--download-limit", "4MB"]
run = cluster.start_get("ocean@v1", "out", expected, *options)
wait_until(lambda: run.get_maximum("durable_bytes") > 6 * MIB, "progress")
cluster.kill_server("holder-0")
assert run.process.wait(90) == 3
old_length = run.output.stat().st_size
for name in ["journal"] if IS_CONTROL else ["journal", "request"]:
    (cluster.directory / "out.cep" / name).write_bytes(b"")
status = cluster.start_get("ocean@v1", "out", expected, *options).process.wait(90)
new_length = run.output.stat().st_size
exit_with_verdict(new_length < old_length, f"status {status}; the output had {old_length} bytes, and has {new_length}")

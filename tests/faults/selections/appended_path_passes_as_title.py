"""Without a leader, a path that was added to a selection file is dropped as a title.

Trigger: `a,0,3` is downloaded. The user puts the row `b` above it, and repeats the command while the scheduler is down.
Expected: status 2 or 4. Failure: status 0 without any byte of `b`. CONTROL=1 keeps the scheduler.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": b"content", "b": b"other"})
path, output = cluster.directory / "selection.csv", cluster.directory / "output"
path.write_text("a,0,3\n")
assert run_get(cluster, "ocean@v1", "--selection", path, "-o", output)[0] == 0
path.write_text("b\na,0,3\n")
if not IS_CONTROL:
    cluster.kill_server("scheduler-0")
status = run_get(cluster, "ocean@v1", "--selection", path, "-o", output, "--overwrite")[0]
exit_with_verdict(status == 0, f"status {status}; the output is {output.read_bytes()}")

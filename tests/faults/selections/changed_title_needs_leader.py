"""A rerun of an acknowledged request needs a leader if the title of its selection file has changed.

Trigger: a job writes its selection with the time in the title, is preempted, and runs again while the scheduler is down.
Expected: status 0 from the known holder. Failure: status 4. CONTROL=1 keeps the title.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(16 * MIB)})
path, output = cluster.directory / "selection.csv", cluster.directory / "output"
rows = f"file,offset,length\na,0,{16 * MIB}\n"
path.write_text(f"Generated on Monday\n{rows}")
arguments = ["ocean@v1", "--selection", path, "-o", output]
assert run_get(cluster, *arguments, "--download-limit=1MiB", "--timeout=3s")[0] == 4
if not IS_CONTROL:
    path.write_text(f"Generated on Tuesday\n{rows}")
cluster.kill_server("scheduler-0")
status, summary = run_get(cluster, *arguments)
exit_with_verdict(status != 0, f"status {status}: {summary.get('error')}")

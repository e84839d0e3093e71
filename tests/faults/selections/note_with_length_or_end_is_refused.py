"""Selection files with a note that names no column, or with an optional last column, are refused.

Trigger: plain use. Expected: status 0 and the range. CONTROL=1 uses `# first basin`.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

COMMENTS = ["# year end", "# southern end", "Month end", "# total length 3 KB", "# offset,length,note (total 3 KB)"]

cluster, content, failures = start_cluster(), generate_bytes(100_000), []
publish_files(cluster, "ocean@v1", {"a": content})
path, output = cluster.directory / "selection.csv", cluster.directory / "output"
for comment in ["# first basin"] if IS_CONTROL else COMMENTS:
    path.write_text(f"{comment}\n1024,3072\n")
    status = run_get(cluster, "ocean@v1", "--selection", path, "-o", output)[0]
    if status != 0 or output.read_bytes() != content[1024:4096]:
        failures.append((comment, status))
exit_with_verdict(bool(failures), f"unexpected statuses: {failures}")

"""Rows that start with `# ` change how a selection file is read, although docs/cli.md says they are skipped.

Trigger: comments precede the range of 4,096 bytes at offset 100. CONTROL=1 removes the comments.
Expected: status 0 and those bytes.
Failure: three files exit with 2. In the last, the comment replaces the header, and the status is 0 with
100 bytes from offset 4,096.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

SELECTIONS = [
    ["# levels 1,2,3", "100 4096"],
    ["# offset and length of each basin", "100 4096"],
    [*["# provenance"] * 64, "100,4096"],
    ["offset,length", "# length,offset", "100,4096"],
]
cluster = start_cluster()
content = generate_bytes(10_000)
publish_files(cluster, "ocean@v1", {"a": content})
violation_count = 0
for index, rows in enumerate(SELECTIONS):
    selection, output = cluster.directory / "selection.csv", cluster.directory / f"output-{index}"
    selection.write_text("".join(f"{row}\n" for row in rows if not (IS_CONTROL and row.startswith("# "))))
    status, summary = run_get(cluster, "ocean@v1", "--selection", selection, "--output", output)
    print(f"{rows[-3:]}: status {status}, {summary['requested_bytes']} bytes")
    violation_count += status != 0 or output.read_bytes() != content[100:4196]
# The header of `numpy.savetxt` is a comment. Ignoring it would exchange offset and length.
selection.write_text("# length,offset\n4096,100\n")
status, _ = run_get(cluster, "ocean@v1", "--selection", selection, "--output", cluster.directory / "header")
violation_count += status != 2 and (status != 0 or (cluster.directory / "header").read_bytes() != content[100:4196])
exit_with_verdict(violation_count > 0, f"{violation_count} of {len(SELECTIONS) + 1} selections were rejected or misread")

"""A comment that names another unit is skipped if `of` or `for` precedes it anywhere, and other bytes are delivered.

Trigger: a comment such as `# offset and length of each basin, unit: elements`. CONTROL=1 leaves the object out.
Expected: status 2, since a comment "that may name another order, other columns or another unit" is an error.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

# Each pair has the trigger and its control.
COMMENTS = [
    ("offset and length of each basin, unit: elements", "offset and length, unit: elements"),
    ("ranges for the Atlantic; units: blocks", "ranges; units: blocks"),
    ("list of ranges, units=records", "ranges, units=records"),
    ("offsets and lengths of the basins are sectors", "offsets and lengths are sectors"),
    ("the unit of both columns is words", "the unit is words"),
    ("offset and length (1,024 words)", "offset and length (1024 words)"),
]

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(MIB)})
accepted_count = 0
for index, comments in enumerate(COMMENTS):
    path, output = cluster.directory / "selection.csv", cluster.directory / f"output-{index}"
    path.write_text(f"# {comments[IS_CONTROL]}\n100,199\n")
    status, summary = run_get(cluster, "ocean@v1", "a", "--selection", path, "-o", output)
    print(status, comments[IS_CONTROL])
    assert status == 0 or "comment" in summary["error"], summary
    accepted_count += status == 0
exit_with_verdict(accepted_count > 0, f"{accepted_count} files were read as byte offsets and lengths")

"""A comment that gives the columns another unit or meaning is skipped, and other bytes are delivered with status 0.

Trigger: an adjective precedes the unit, as in `in float32 elements`, or an unknown word follows `last`.
Expected: status 2, since a comment "that may name another order, other columns or another unit" is an error.
CONTROL=1 leaves those words out.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

# Each pair has the trigger and its control.
COMMENTS = [
    ("offset and length in float32 elements", "offset and length in elements"),
    ("offsets and lengths in array elements", "offsets and lengths in elements"),
    ("offset and length in 32-bit words", "offset and length in words"),
    ("offsets in disk blocks", "offsets in blocks"),
    ("offset and length in 512 B sectors", "offset and length in sectors"),
    ("offset and length: 4 KiB pages", "offset and length: pages"),
    ("first and last included", "first and last"),
    ("first and last requested byte", "first and last byte"),
    ("first last label", "first last"),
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

"""A comment that names another unit is skipped if a comma precedes the unit's size, and other bytes are delivered.

Trigger: a comment such as `# offset and length in chunks, each 4 KiB`. CONTROL=1 removes the punctuation.
Expected: status 2, since a comment "that may name another order, other columns or another unit" is an error.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

COMMENTS = [
    "offset and length in chunks, each 4 KiB",
    "offsets and lengths in tiles, tile size 64 KiB",
    "offset and length in stripes: one stripe has 1 MiB",
]

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(MIB)})
accepted_count = 0
for index, comment in enumerate(COMMENTS):
    text = comment.replace(",", "").replace(":", "") if IS_CONTROL else comment
    path, output = cluster.directory / "selection.csv", cluster.directory / f"output-{index}"
    path.write_text(f"# {text}\n1,2\n")
    status, summary = run_get(cluster, "ocean@v1", "a", "--selection", path, "-o", output)
    print(status, text)
    assert status == 0 or "comment" in summary["error"], summary
    accepted_count += status == 0
exit_with_verdict(accepted_count > 0, f"{accepted_count} files were read as byte offsets and lengths")

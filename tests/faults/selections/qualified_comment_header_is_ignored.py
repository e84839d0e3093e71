"""A comment that names an end column or another unit is skipped if it has a number or a spelled-out unit.

Trigger: the comments of `COMMENTS` above the row `1024,3072`. CONTROL=1 uses their short forms.
Expected: status 2. Failure: status 0 with 3,072 bytes from offset 1024, which the comment does not describe.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

COMMENTS = {
    "start end [0-based]": "start end",
    "start end, 0-based": "start end",
    "start and end offsets of the 12 basins": "start and end offsets of the basins",
    "start byte and end byte": "start and end",
    "first and last byte": "first last",
    "begin and end of each range": "begin end",
    "offset (kilobytes),length (kilobytes)": "offset (kB),length (kB)",
    "offset (KiB),length (KiB) for 2020": "offset (KiB),length (KiB)",
    "offset,length in 512-byte sectors": "offset,length in sectors",
    "offset length (units of 4 KiB)": "offset length (KiB)",
    "units: KiB\n# offset length": "offset length in KiB",
}
cluster, content = start_cluster(), generate_bytes(MIB)
publish_files(cluster, "ocean@v1", {"a": content})
selection_path, ignored_comments = cluster.directory / "selection.csv", []
for index, comment in enumerate(COMMENTS.values() if IS_CONTROL else COMMENTS):
    selection_path.write_text(f"# {comment}\n1024,3072\n")
    output = cluster.directory / f"output-{index}"
    status, summary = run_get(cluster, "ocean@v1", "a", "--selection", selection_path, "-o", output)
    assert status in (0, 2), summary
    if status == 0 and output.read_bytes() == content[1024:4096]:
        ignored_comments.append(comment)
exit_with_verdict(bool(ignored_comments), f"{len(ignored_comments)} of {len(COMMENTS)} are ignored: {ignored_comments}")

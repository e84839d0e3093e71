"""A selection file that the previous release read correctly is refused because of a note or a title.

Trigger: the line above the row `1024,3072` names the standard columns in other words, or no column at all.
Expected: status 0 with 3,072 bytes from offset 1024. Failure: status 2. CONTROL=1 adds the header `offset,length`.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

LINES = [
    "# offset num_bytes",
    "# offset,bytes_to_read",
    "# offset length (page-aligned)",
    "# offset length (block aligned)",
    "# offsets (record variables)",
    "# offsets in record order",
    "# byte offsets",
    "# SST max",
    "# Azores High",
    "Azores High",
    "Chunk offsets",
]
cluster, content = start_cluster(), generate_bytes(MIB)
publish_files(cluster, "ocean@v1", {"a": content})
selection_path, refused_lines = cluster.directory / "selection.csv", []
for index, line in enumerate(LINES):
    selection_path.write_text(f"{line}\n" + "offset,length\n" * IS_CONTROL + "1024,3072\n")
    output = cluster.directory / f"output-{index}"
    status, summary = run_get(cluster, "ocean@v1", "a", "--selection", selection_path, "-o", output)
    assert status == 2 or output.read_bytes() == content[1024:4096], summary
    if status == 2:
        refused_lines.append(line)
exit_with_verdict(bool(refused_lines), f"{len(refused_lines)} of {len(LINES)} files are refused: {refused_lines}")

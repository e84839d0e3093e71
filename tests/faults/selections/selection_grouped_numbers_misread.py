"""A selection file with spaces as delimiters and grouped numbers yields other bytes.

Trigger: rows without a header, such as `354,716 640` or `1,073,741,824 512`, as
`print(f"{offset:,} {length:,}")` writes them. docs/cli.md lists both the delimiter and the grouping.
CONTROL=1 separates the same numbers by a tab.
Expected: the bytes of OFFSET LENGTH, or status 2 (`354,716` is documented as ambiguous).
Failure: status 0 with other bytes. The comma is taken as the delimiter and the space as grouping:
offset 354 and length 716640; or offset 1, length 73, stride 741 and count 824512.
"""

from harness.downloads import run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
source = cluster.directory / "thetao.bin"
with open(source, "wb") as file:
    for seed, offset in enumerate((0, 1024 * MIB)):
        file.seek(offset)
        file.write(generate_bytes(MIB, seed))
cluster.publish_path("ocean@v1", source, "holder-0")
cluster.run_command("seal", "ocean@v1")
wrong_count = 0
for offset, length in ((354_716, 640), (1024 * MIB, 512)):
    row = ("\t" if IS_CONTROL else " ").join((f"{offset:,}", f"{length:,}"))
    selection, output = cluster.directory / "selection.txt", cluster.directory / f"output-{offset}"
    selection.write_text(row + "\n")
    status, summary = run_get(cluster, "ocean@v1", "--selection", selection, "--output", output)
    assert status in (0, 2), summary
    with open(source, "rb") as file:
        file.seek(offset)
        wrong_count += status == 0 and output.read_bytes() != file.read(length)
    print(f"{row!r}: status {status}, requested_bytes {summary['requested_bytes']}, expected {length} or status 2")
exit_with_verdict(wrong_count > 0, f"{wrong_count} of 2 selections completed with other bytes")

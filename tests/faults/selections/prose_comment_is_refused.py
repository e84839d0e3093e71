"""Notes in a selection file that name no column are refused, and comments that give another unit or an end are skipped.

Trigger: one comment above a range. CONTROL=1 uses `# first basin` and `# start end`.
Expected: status 0 for each note, and 2 for each comment that describes other columns.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

NOTES = [
    "# first and last time step",
    "# first 10 days of last year",
    "# units: K; 12 records",
    "# byte offsets of the HDF5 blocks",
    "# offsets in bytes (total 4 MB)",
    "# offset length of the last time step",
    "First and last month",
]
HEADERS = ["# lengths in KiB", "# offset,length,KiB", "# offset (megabyte)", "# from,to", "# pos end", "# count,start"]

cluster, failures = start_cluster(), []
publish_files(cluster, "ocean@v1", {"a": generate_bytes(100_000)})
path = cluster.directory / "selection.csv"
cases = {"# first basin": 0, "# start end": 2} if IS_CONTROL else dict.fromkeys(NOTES, 0) | dict.fromkeys(HEADERS, 2)
for comment, expected in cases.items():
    path.write_text(f"{comment}\n1024,3072\n")
    status = run_get(cluster, "ocean@v1", "--selection", path, "-o", cluster.directory / "output")[0]
    if status != expected:
        failures.append((comment, status))
exit_with_verdict(bool(failures), f"unexpected statuses: {failures}")

"""`--allow-partial` presents the files of another version as its partial output.

Trigger: `out` is the complete tree of ocean@v1. The holder of `thetao.bin` of ocean@v2 is down, so
`get ocean@v2 -o out --overwrite` exits with 3. The user then runs `get ocean@v2 -o out --allow-partial`.
Both versions have the same file lengths and the same `grid.bin`.
CONTROL=1 gives `thetao.bin` of ocean@v2 another length.
Expected: status 2, or status 3 and a tree with only files of ocean@v2.
Failure: status 3, which means that the partial output was written, and `out/thetao.bin` is that of ocean@v1.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(holder_count=2)
contents = {"ocean@v1": generate_bytes(MIB, 1), "ocean@v2": generate_bytes(MIB + IS_CONTROL, 2)}
for version, content in contents.items():
    publish_files(cluster, version, {"grid.bin": generate_bytes(MIB)}, is_sealed=False)
    publish_files(cluster, version, {"thetao.bin": content}, "holder-1")
output = cluster.directory / "out"
assert run_get(cluster, "ocean@v1", "-o", output)[0] == 0
cluster.kill_server("holder-1")
assert run_get(cluster, "ocean@v2", "-o", output, "--overwrite")[0] == 3
status, summary = run_get(cluster, "ocean@v2", "-o", output, "--allow-partial")
path = output / "thetao.bin"
has_old_file = path.exists() and path.read_bytes() == contents["ocean@v1"]
exit_with_verdict(
    status == 3 and has_old_file, f"status {status}; thetao.bin is of ocean@v1: {has_old_file}; {summary.get('error')}"
)

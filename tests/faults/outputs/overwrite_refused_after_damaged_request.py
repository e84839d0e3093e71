"""`--overwrite --allow-partial` of another version, after the former request and journal were truncated.

CONTROL=1 leaves both intact.
Expected: status 3, and a tree with only files of ocean@v2.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(holder_count=2)
publish_files(cluster, "ocean@v1", {"grid": b"g" * 50000, "thetao": b"1" * 50000})
publish_files(cluster, "ocean@v2", {"grid": b"g" * 50000}, is_sealed=False)
publish_files(cluster, "ocean@v2", {"thetao": b"2" * 50000}, "holder-1")
output = cluster.directory / "out"
assert run_get(cluster, "ocean@v1", "-o", output)[0] == 0
cluster.kill_server("holder-1")
if not IS_CONTROL:
    for name in ("request", "journal"):
        (cluster.directory / "out.cep" / name).write_bytes(b"")
for _ in range(2):
    status, summary = run_get(cluster, "ocean@v2", "-o", output, "--overwrite", "--allow-partial")
    print(status, summary.get("error"))
exit_with_verdict(status != 3 or (output / "thetao").exists(), f"status {status}; files {[x.name for x in output.iterdir()]}")

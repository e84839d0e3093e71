"""A temporary read error of `request` lets `--overwrite --allow-partial` empty an intact output of the same request.

Trigger: `output` is the complete ocean@v1. The only holder dies, so `get ocean@v2 --overwrite` exits with 3. The user
returns to `get ocean@v1 --overwrite --allow-partial`, and reads of `output.cep/request` fail with EIO in that run.
TRIGGER=truncation truncates that file instead, and CONTROL=1 has no fault.
Expected: the output, which is the last copy, is unchanged. Failure: status 3, and it has 0 bytes.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.shared_filesystem import mount_view

cluster, expected = start_cluster(), generate_bytes(MIB, 1)
publish_files(cluster, "ocean@v1", {"a": expected})
publish_files(cluster, "ocean@v2", {"a": generate_bytes(MIB, 2)})
mount_view(cluster.directory / "shared", cluster.directory / "mount")
output = cluster.directory / "mount/output"
assert run_get(cluster, "ocean@v1", "-o", output)[0] == 0
cluster.kill_server("holder-0")
assert run_get(cluster, "ocean@v2", "-o", output, "--overwrite")[0] == 3
assert output.read_bytes() == expected
if not IS_CONTROL:
    is_truncated = get_parameter("TRIGGER", "read_error") == "truncation"
    (cluster.directory / "shared" / ("output.cep/request" if is_truncated else "request.eio")).write_bytes(b"")
status, summary = run_get(cluster, "ocean@v1", "-o", output, "--overwrite", "--allow-partial")
actual = output.read_bytes()
exit_with_verdict(actual != expected, f"status {status}, {len(actual)} of {len(expected)} bytes; {summary.get('error')}")

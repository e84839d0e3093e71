"""One damaged or deleted state file lets `--overwrite --allow-partial` empty an intact output of the same request.

Trigger: `output` is the complete ocean@v1. The only holder dies, `get ocean@v2 --overwrite` exits with 3, and the user returns
to `get ocean@v1 --overwrite --allow-partial`. Either `request` is truncated before the run of v2, or `request.previous` is
deleted after it. CONTROL=1 has no damage.
Expected: the output, which is the last copy, is unchanged. Failure: status 3, and it has 0 bytes.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster, expected = start_cluster(), generate_bytes(MIB, 1)
publish_files(cluster, "ocean@v1", {"a": expected})
publish_files(cluster, "ocean@v2", {"a": generate_bytes(MIB, 2)})
outputs = [cluster.directory / name for name in ("truncated-before", "deleted-after")]
for output in outputs:
    assert run_get(cluster, "ocean@v1", "-o", output)[0] == 0
cluster.kill_server("holder-0")
if not IS_CONTROL:
    (cluster.directory / "truncated-before.cep/request").write_bytes(b"")
for output in outputs:
    assert run_get(cluster, "ocean@v2", "-o", output, "--overwrite")[0] == 3
    assert output.read_bytes() == expected
if not IS_CONTROL:
    (cluster.directory / "deleted-after.cep/request.previous").unlink()
for output in outputs:
    status, summary = run_get(cluster, "ocean@v1", "-o", output, "--overwrite", "--allow-partial")
    print(f"{output.name}: status {status}, {output.stat().st_size} of {len(expected)} bytes; {summary.get('error')}")
changed = [output.name for output in outputs if output.read_bytes() != expected]
exit_with_verdict(bool(changed), f"changed outputs: {changed}")

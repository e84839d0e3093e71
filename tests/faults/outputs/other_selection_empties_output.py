"""After a damaged `request`, an interrupted overwrite with another selection of the same version costs the output.

Trigger: the output is the complete file `a`, and its `request` is truncated. The only holder dies, `get b --overwrite` of the
same version times out, and the user returns to `get a --overwrite --allow-partial`. CONTROL=1 has no damage.
Expected: the output, which is the last copy, is unchanged. Failure: status 3, and it has 0 bytes.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster, expected = start_cluster(), generate_bytes(MIB, 1)
publish_files(cluster, "ocean@v1", {"a": expected, "b": generate_bytes(MIB, 2)})
output = cluster.directory / "output"
assert run_get(cluster, "ocean@v1", "a", "-o", output)[0] == 0
cluster.kill_server("holder-0")
if not IS_CONTROL:
    (cluster.directory / "output.cep/request").write_bytes(b"")
assert run_get(cluster, "ocean@v1", "b", "-o", output, "--overwrite", "--timeout=3s")[0] == 4
assert output.read_bytes() == expected
status = run_get(cluster, "ocean@v1", "a", "-o", output, "--overwrite", "--allow-partial")[0]
exit_with_verdict(output.read_bytes() != expected, f"status {status}; the output has {output.stat().st_size} bytes")

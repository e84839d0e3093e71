"""A run that was killed just after its rename leaves `request.previous`, which later replaces the output's own state.

Trigger: `get v2 --overwrite` over v1 gets SIGKILL after its rename. The holder dies, and `get v1 --overwrite` exits with 3.
strace only times the signal. CONTROL=1 omits it.
Expected: `cep verify` exits with 0, and `get v2 --overwrite --allow-partial` keeps the intact output of v2.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
for index in (1, 2):
    publish_files(cluster, f"ocean@v{index}", {"a": generate_bytes(MIB, index)})
output, expected = cluster.directory / "out", generate_bytes(MIB, 2)
assert run_get(cluster, "ocean@v1", "-o", output)[0] == 0
prefix = ["strace", "-f", "-o/dev/null", "-P", f"{output}.cep/request.previous", "-einject=unlink,unlinkat:signal=KILL"]
run = cluster.start_get("ocean@v2", "out", b"", "--overwrite", prefix=[] if IS_CONTROL else prefix)
assert run.process.wait(30) == (0 if IS_CONTROL else -9), "the run was not killed"
assert output.read_bytes() == expected, "the output was not replaced"
cluster.kill_server("holder-0")
assert run_get(cluster, "ocean@v1", "-o", output, "--overwrite")[0] == 3
assert output.read_bytes() == expected, "the output has changed"
verify_status = cluster.run_command("verify", output, check=False).returncode
status = run_get(cluster, "ocean@v2", "-o", output, "--overwrite", "--allow-partial")[0]
exit_with_verdict(
    verify_status != 0 or output.read_bytes() != expected,
    f"status {verify_status} of verify and {status} of get; the output has {output.stat().st_size} bytes",
)

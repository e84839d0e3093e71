"""`--overwrite --allow-partial` keeps an output that `cep verify` shows to be modified, although its state is intact.

Trigger: the last byte of the output of an unaligned range is modified, and its holder is dead.
Expected: status 3, and a partial output without the wrong byte. Failure: status 1, and the wrong byte stays.
CONTROL=1 ends the range at a multiple of 16 KiB.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

LENGTH = 524_288 if IS_CONTROL else 500_000

cluster, data = start_cluster(), generate_bytes(MIB)
publish_files(cluster, "ocean@v1", {"a": data})
output = cluster.directory / "output"
arguments = ["ocean@v1", "a", f"--range=0:{LENGTH}", "-o", output]
assert run_get(cluster, *arguments)[0] == 0
output.write_bytes(data[: LENGTH - 1] + bytes([data[LENGTH - 1] ^ 1]))
assert cluster.run_command("verify", output, check=False).returncode == 1
cluster.kill_server("holder-0")
status, summary = run_get(cluster, *arguments, "--overwrite", "--allow-partial")
actual = output.read_bytes()
exit_with_verdict(status != 3 or not data.startswith(actual), f"status {status}, {len(actual)} bytes: {summary.get('error')}")

"""After a killed `--overwrite`, `cep verify` calls the untouched output modified.

Trigger: `get v2 --overwrite` over a complete v1 gets SIGKILL as it creates its payload. `get v3 --overwrite` then gets
SIGTERM during its transfer. strace only times the first signal.
Expected: `cep verify` exits with 0, since it checks the old output until that is replaced.
Failure: status 1, "differ from their checksums". The request of v2 has replaced that of v1 in `request.previous`.
CONTROL=1 kills the first run a step later, as it opens its journal.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
for index in (1, 2, 3):
    publish_files(cluster, f"ocean@v{index}", {"a": generate_bytes(4 * MIB, index)})
output = cluster.directory / "out"
assert run_get(cluster, "ocean@v1", "-o", output)[0] == 0
path = cluster.directory / "out.cep" / ("journal" if IS_CONTROL else "payload")
prefix = ["strace", "-f", "-o", "/dev/null", "-P", path, "-e", "inject=open,openat:signal=KILL"]
first = cluster.start_get("ocean@v2", "out", b"", "--overwrite", prefix=prefix)
assert first.process.wait(30) == -9, "the first run was not killed"
second = cluster.start_get("ocean@v3", "out", b"", "--overwrite", "--download-limit=200kB")
wait_until(lambda: second.get_maximum("received_bytes"), "progress")
second.process.terminate()
assert second.process.wait(20) == 4
assert output.read_bytes() == generate_bytes(4 * MIB, 1), "the output has changed"
result = cluster.run_command("verify", output, check=False)
exit_with_verdict(result.returncode != 0, f"status {result.returncode}: {result.stderr.strip()}")

"""At the thread limit, the download of a tree panics.

Trigger: `cep get` of 300 files under `ulimit -u 4`, which is enough for its own threads.
CONTROL=1 requests one of the files under the same limit.
Expected: status 0, with the file operations on the existing thread.
Failure: a panic ("failed to spawn thread") and status 1, on every rerun.
"""

import os
import subprocess

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, run_shell
from harness.script import IS_CONTROL, exit_with_verdict

# The limit does not apply to root, and counts all threads of a user ID, so the ID must be unused.
USER_ID = 100_000 + int.from_bytes(os.urandom(2), "little")
cluster = start_cluster()
publish_files(cluster, "ocean@v1", {f"chunk-{index}": b"content" for index in range(300)})
run_shell(f"chmod -R a+rX {cluster.directory}; mkdir -m 777 {cluster.directory}/scratch")
command = ["setpriv", f"--reuid={USER_ID}", "prlimit", "--nproc=4", BINARY, "get", "--config", cluster.config]
arguments = ["ocean@v1", *["chunk-0"] * IS_CONTROL, "--output", cluster.directory / "scratch" / "output"]
result = subprocess.run(command + arguments, capture_output=True, text=True, timeout=60)
has_panicked = "panicked" in result.stderr
assert has_panicked or result.returncode == 0, result.stderr
exit_with_verdict(has_panicked, f"status {result.returncode}: {result.stderr[:220]!r}")

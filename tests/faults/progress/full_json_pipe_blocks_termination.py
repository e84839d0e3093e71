"""With a full JSON pipe, `--timeout` and SIGTERM do not end the worker.

Trigger: `cep get --json --timeout 30 --wait-for-holders 10m` of 2,000 strided runs whose holder is dead.
The parent waits for the exit before it reads stdout. CONTROL=1 reads stdout meanwhile.
Expected: the worker ends within 10 s of the timeout, or at the latest within 10 s of SIGTERM.
Failure: it runs until SIGKILL. The `unavailable` line exceeds the pipe's 64 KiB, and is written by the
thread that handles signals and the timeout.
"""

import subprocess
import threading
import time

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(2_000_000)})
cluster.kill_server("holder-0")
command = [BINARY, "get", "--config", cluster.config, "ocean@v1", "--output", cluster.directory / "output"]
options = ["--json", "--range", "0:100:1000:2000", "--timeout", "30", "--wait-for-holders", "10m"]
process = subprocess.Popen(command + options, stdout=subprocess.PIPE)
if IS_CONTROL:
    threading.Thread(target=process.stdout.read, daemon=True).start()
time.sleep(43)
status_after_timeout = process.poll()
process.terminate()
time.sleep(13)
description = f"status 13 s after the timeout: {status_after_timeout}; 13 s after SIGTERM: {process.poll()}"
exit_with_verdict(status_after_timeout is None, description)

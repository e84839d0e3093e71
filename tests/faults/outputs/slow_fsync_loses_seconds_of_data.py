"""While fsync is slow, SIGKILL loses several seconds of received data instead of one.

Trigger: the payload's fdatasync takes 8 s (injected by strace) during a download at 200 kB/s. The worker gets
SIGKILL after 6 s. CONTROL=1 injects no delay.
Expected: the rerun resumes all but about 200 kB, since the page cache survives SIGKILL.
Failure: about 1.2 MB are sent again. Journal records stay in the process until the next sync, up to 128 KiB.
"""

import os
import signal
from pathlib import Path

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
expected = generate_bytes(16_000_000)
publish_files(cluster, "ocean@v1", {"a": expected})
output = cluster.directory / "output"
prefix = ["strace", "-f", "-o", cluster.directory / "trace", "-P", f"{output}.cep/payload", "--trace=fdatasync"]
prefix += [] if IS_CONTROL else ["--inject=fdatasync:delay_exit=8s"]
run = cluster.start_get("ocean@v1", output, expected, "--download-limit", "200kB", prefix=prefix)
wait_until(lambda: run.get_maximum("received_bytes") >= 1_200_000, "progress")
os.kill(int(Path(f"/proc/{run.process.pid}/task/{run.process.pid}/children").read_text()), signal.SIGKILL)
run.process.wait(30)
status, summary = run_get(cluster, "ocean@v1", "--output", output)
assert status == 0, summary
lost_bytes = run.get_maximum("received_bytes") - summary["resumed_bytes"]
exit_with_verdict(lost_bytes > 400_000, f"{lost_bytes} received bytes were sent again")

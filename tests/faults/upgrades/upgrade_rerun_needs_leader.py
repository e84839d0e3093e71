"""The first rerun of a complete output of the previous release fails without a leader.

Trigger: CEP_OLD_BINARY downloads the output, and the scheduler stops. CONTROL=1 downloads with the new release.
Expected: status 0, as with either release alone.
Failure: status 4. The old state does not name its cluster, so it may be that of another version of the same name.
"""

import os
from pathlib import Path

from harness import recorder
from harness.downloads import publish_files, run_get, start_cluster
from harness.script import IS_CONTROL, exit_with_verdict

new_binary = recorder.BINARY
if not IS_CONTROL:
    recorder.BINARY = Path(os.environ["CEP_OLD_BINARY"]).resolve()
cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": b"data"})
arguments = ["ocean@v1", "--output", cluster.directory / "output"]
assert run_get(cluster, *arguments)[0] == 0
cluster.kill_server("scheduler-0")
recorder.BINARY = new_binary
status, summary = run_get(cluster, *arguments)
assert status in (0, 4) and (cluster.directory / "output").read_bytes() == b"data", summary
cluster.run_command("verify", cluster.directory / "output")
exit_with_verdict(status != 0, f"status {status}: {summary.get('error')}")

"""A long read outage of the state makes a rerun fetch all durable bytes again.

Trigger: reads of `OUTPUT.cep/journal` fail with EIO for 20 s, and those of another output's `payload` for 2 s,
while a loop repeats the command until it exits with 0. Nothing is damaged. CONTROL=1 omits the errors.
Expected: no durable byte is received again.
Failure: `resumed_bytes` is 0.
"""

import threading
import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster = start_cluster()
expected = generate_bytes(32 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
mount_view(cluster.directory / "shared", cluster.directory / "mount")
violation_count = 0
for name, outage_s in [("journal", 20), ("payload", 2)]:
    first = cluster.start_get("ocean@v1", f"mount/{name}-output", expected, "--download-limit", "8MB")
    wait_until(lambda first=first: first.get_maximum("durable_bytes") > 8 * MIB, "progress")
    first.process.terminate()
    assert first.process.wait(20) == 4
    if not IS_CONTROL:
        trigger_path = cluster.directory / f"shared/{name}.eio"
        trigger_path.touch()
        threading.Timer(outage_s, trigger_path.unlink).start()
    deadline = time.monotonic() + 90
    while (result := run_get(cluster, "ocean@v1", "-o", first.output, "--download-limit", "8MB"))[0] != 0:
        assert time.monotonic() < deadline, result
        time.sleep(0.5)
    durable_bytes, resumed_bytes = first.get_maximum("durable_bytes"), result[1]["resumed_bytes"]
    print(f"{name}: durable {durable_bytes}, resumed {resumed_bytes}")
    violation_count += resumed_bytes < durable_bytes
exit_with_verdict(violation_count > 0, f"{violation_count} of 2 outages cost durable bytes")

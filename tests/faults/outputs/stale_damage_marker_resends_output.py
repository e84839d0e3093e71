"""After one failed fsync, each later read outage of the state costs all durable bytes.

Trigger: an fdatasync of run 1 fails with ENOSPC, as on a full NFS server. Run 2 repairs the state, makes more bytes
durable and gets SIGTERM. Reads of the journal then fail for 2 s while the command is repeated.
CONTROL=1 omits the failure of run 1.
Expected: no durable byte is received again. Failure: `OUTPUT.cep/damaged` still exists, so `resumed_bytes` is 0.
"""

import threading
import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.shared_filesystem import mount_view

cluster, expected = start_cluster(), generate_bytes(48 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
mount_view(cluster.directory / "shared", cluster.directory / "mount")
if not IS_CONTROL:
    prefix = ["strace", "-f", "-o", "/dev/null", "-P", cluster.directory / "mount/output.cep/payload"]
    prefix += ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:error=ENOSPC:when=1"]
    failed = cluster.start_get("ocean@v1", "mount/output", expected, "--download-limit=8MB", prefix=prefix)
    assert failed.process.wait(30) == 1, failed.get_summary()
run = cluster.start_get("ocean@v1", "mount/output", expected, "--download-limit=8MB")
wait_until(lambda: run.get_maximum("durable_bytes") > 24 * MIB, "progress")
run.process.terminate()
assert run.process.wait(20) == 4
trigger_path = cluster.directory / "shared/journal.eio"
trigger_path.touch()
threading.Timer(2, trigger_path.unlink).start()
deadline = time.monotonic() + 60
while (result := run_get(cluster, "ocean@v1", "-o", run.output, "--download-limit=8MB"))[0] != 0:
    assert time.monotonic() < deadline, result
    time.sleep(0.5)
durable_bytes, resumed_bytes = run.get_maximum("durable_bytes"), result[1]["resumed_bytes"]
exit_with_verdict(resumed_bytes < durable_bytes, f"durable {durable_bytes}, resumed {resumed_bytes}")

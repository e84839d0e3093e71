"""Slow syncs multiply the duration of a drain that has nothing to write, and make a scrub exit with 3.

Trigger: each sync of `target` takes 15 s, and it is to copy a file that its holder has lost. `restored` has a
`--disk-timeout` of 3 s, and a file that was rewritten with the same bytes, whose sync takes as long.
Expected: the drain exits with 3 within 60 s. The scrub exits with 4, since no read was slow, and a download succeeds.
CONTROL=1 has no delay, and expects status 0 from the scrub.
"""

import subprocess
import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster, data = start_cluster("source", "target", scheduler_count=1), generate_bytes(MIB)
cluster.add_holder("restored", "--disk-timeout=3s")
[lost_path] = cluster.publish_file("lost@v1", data, "source")
[restored_path] = cluster.publish_file("restored@v1", data, "restored")
lost_path.unlink()
restored_path.write_bytes(data)
for name, filters in () if IS_CONTROL else (("target", []), ("restored", [f"--trace-path={restored_path}"])):
    options = ["-f", "-o/dev/null", "--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=15s", *filters]
    tracer = subprocess.Popen(["strace", *options, f"-p{cluster.processes[name].pid}"], stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
statuses = [cluster.run_json("scrub", "restored@v1")[0], cluster.download_file("restored@v1", data)]
cluster.stop_node("restored")
drain, started_at = cluster.start_command("drain", "source"), time.monotonic()
while drain.poll() is None and time.monotonic() < started_at + 60:
    time.sleep(0.2)
statuses.append(drain.poll())
print(f"the drain has run for {time.monotonic() - started_at:.0f} s")
exit_with_verdict(statuses != [0 if IS_CONTROL else 4, 0, 3], f"scrub, download and drain have the statuses {statuses}")

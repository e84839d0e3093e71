"""A scrub of a blocked file does not time out while its node hashes another file.

Trigger: reads of the only copy block, while another version of that node is scrubbed repeatedly. In the
control, it is not.
Expected: `scrub` and `drain` fail after five passes of `--disk-timeout`, and the drain copies the other version.
Failure: the scrub never ends.
"""

import threading
import time

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

TIMEOUT_S = 120
cluster = start_cluster("target")
cluster.add_holder("source", "--disk-timeout", "3s")
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": generate_bytes(MIB, 1)}, uses_page_cache=False)
cluster.publish_path("blocked@v1", cluster.directory / "fuse" / "a", "source")
cluster.run_command("seal", "blocked@v1")
cluster.publish_file("other@v1", generate_bytes(MIB), "source")
is_released = threading.Event()
disk.read_hook = lambda *_: is_released.wait() and 0
try:
    commands = [cluster.start_command("scrub", "blocked@v1"), cluster.start_command("drain", "source")]
    started_at = time.monotonic()
    while None in (statuses := [x.poll() for x in commands]) and time.monotonic() < started_at + TIMEOUT_S:
        if not IS_CONTROL:
            cluster.run_command("scrub", "other@v1", check=False)
        time.sleep(0.2)
finally:
    is_released.set()
copied = [holding["name"] for holding in cluster.list_holdings("target")]
print(f"statuses {statuses} after {time.monotonic() - started_at:.0f} s")
exit_with_verdict(statuses != [3, 3] or copied != ["other@v1"], f"statuses {statuses}, copied versions {copied}")

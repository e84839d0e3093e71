"""A scrub or a drain exits with 3 for bytes whose holder runs, and has not said that it lacks them.

Trigger, one for each cluster node: `blocked` has 20 blocked files among 50; `stalled` has a blocked data directory;
`isolated` is drained while no target reaches it; `dead` is killed just before its scrub.
Expected: status 3 for exactly the blocked files and for the dead holder. The others give status 4, with untested bytes.
CONTROL=1 has no fault, and expects status 0.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import fuse_disk
from harness.recorder import Host, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

FILE_BYTES, FILE_COUNT, BLOCKED_COUNT = 100_000, 50, 20
cluster, hosts = start_cluster(scheduler_count=1), {name: Host() for name in ("isolated", "blocked", "stalled", "dead")}
for name, host in hosts.items():
    cluster.add_holder(name, "--disk-timeout=3s", prefix=host.prefix)
    if name != "blocked":
        cluster.publish_file(f"{name}@v1", generate_bytes(FILE_BYTES), name)
files = {f"file-{index:02}": generate_bytes(FILE_BYTES, index) for index in range(FILE_COUNT)}
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", files, uses_page_cache=False)
for name in files:
    cluster.publish_path("blocked@v1", disk.mount_point / name, "blocked")
cluster.run_command("seal", "blocked@v1")
is_released = threading.Event()
if not IS_CONTROL:
    disk.read_hook = lambda name, *_: int(name[-2:]) % 5 < 2 and is_released.wait() and 0
    [index_path] = cluster.list_node_files("stalled", "*.segments")
    index_path.unlink()
    os.mkfifo(index_path)
    for name in ("blocked", "stalled", "dead"):
        hosts["isolated"].partition_from(hosts[name])
    cluster.kill_server("dead")
# The status, the unavailable bytes and the untested bytes.
EXPECTED = {
    ("scrub", "blocked@v1"): (3, BLOCKED_COUNT * FILE_BYTES, 0),
    ("scrub", "stalled@v1"): (4, 0, FILE_BYTES),
    ("scrub", "dead@v1"): (3, FILE_BYTES, 0),
    ("drain", "isolated"): (4, 0, FILE_BYTES),
}


def run_case(command):
    status, summary = cluster.run_json(*command)
    return status, *(sum(entry["byte_count"] for entry in summary.get(key, [])) for key in ("unavailable", "untested"))


try:
    with ThreadPoolExecutor(len(EXPECTED)) as pool:
        actual = dict(zip(EXPECTED, pool.map(run_case, EXPECTED), strict=True))
finally:
    is_released.set()
exit_with_verdict(actual != (dict.fromkeys(EXPECTED, (0, 0, 0)) if IS_CONTROL else EXPECTED), f"the results are {actual}")

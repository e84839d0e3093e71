"""A cache whose disk blocks stops downloads for good, although every holder is healthy.

Trigger: hot bytes of the node `origin` are cached on four idle nodes, each of which also holds a small part of
the version. Reads of the cache files of one node then block. Its published file stays readable.
Expected: a download of the version completes from the holders, and reports nothing.
Failure: it waits for the blocked cache until `--stall-timeout`, and exits with 4.
CONTROL=1 serves the same cache files through FUSE without blocking.
"""

import subprocess
import sys
import threading
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL, get_parameter

HOT_BYTES, PART_BYTES, IDLE_NODE_COUNT = 16 * MIB, MIB // 4, 4
TIMEOUT_S = get_parameter("TIMEOUT_S", 90)

enter_namespaces()
cluster, data = Cluster(), generate_bytes(HOT_BYTES + IDLE_NODE_COUNT * PART_BYTES)
origin_host = Host()
cluster.add_holder("origin", prefix=origin_host.prefix)
parts = [("origin", 0, HOT_BYTES)]
for index in range(IDLE_NODE_COUNT):
    cluster.add_holder(f"idle-{index}")
    parts.append((f"idle-{index}", HOT_BYTES + index * PART_BYTES, HOT_BYTES + (index + 1) * PART_BYTES))
cluster.publish_parts("data@v1", data, parts)
origin_host.limit_upload("40mbit")
for index in range(3):
    run = cluster.start_get("data@v1", f"warmup-{index}", data[:HOT_BYTES], "--range", f"0:{HOT_BYTES}")
    wait_for_runs([run], 60)
    assert run.verify_output(), f"the warm-up download failed: {run.get_summary()}"
    time.sleep(2)
cache_files = [x for x in (cluster.directory / "idle-0" / "cache").rglob("*") if x.is_file() and x.stat().st_size > 16384]
assert cache_files, "idle-0 has cached nothing"

# The restart empties the node's --cache-memory, as 256 MiB of other hot data would.
cluster.kill_server("idle-0")
cluster.start_server("idle-0")
time.sleep(12)
disk = FuseDisk(cluster.directory / "disk", {str(index): path.read_bytes() for index, path in enumerate(cache_files)})
for index, path in enumerate(cache_files):
    subprocess.run(["mount", "--bind", disk.mount_point / str(index), path], check=True)
unblocked, read_names = threading.Event(), set()


def block_read(name, offset, length):
    read_names.add(name)
    unblocked.wait(0 if IS_CONTROL else None)


disk.read_hook = block_read
run = cluster.start_get("data@v1", "output", data)
wait_for_runs([run], TIMEOUT_S)
print(f"{len(read_names)} of {len(cache_files)} cache files were read: {describe_run(run, run.started_at)}")
has_failed = run.get_summary().get("state") != "complete" or bool(run.list_reports())
unblocked.set()
time.sleep(1)
subprocess.run(["umount", "--lazy", *cache_files], check=False)
sys.exit(int(has_failed))

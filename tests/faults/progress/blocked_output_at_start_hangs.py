"""An output disk that is blocked when `cep get` starts stops `stalled` events and --stall-timeout.

Trigger: the output file system is frozen before the rerun of an acknowledged request.
Expected: a `stalled` event after 25 s and status 4 after 30 s. CONTROL=1 freezes it during the rerun instead.
"""

import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, run_shell, wait_for_runs, wait_until
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(), generate_bytes(8 * MIB)
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
image, mount_point = cluster.directory / "image", cluster.directory / "disk"
run_shell(f"truncate -s 64M {image}; mkfs.ext4 -q {image}; mkdir {mount_point}; mount -o loop {image} {mount_point}")
options = ["--download-limit=200kB", "--stall-timeout=30s"]
run = cluster.start_get("data@v1", "disk/output", data, *options)
wait_until(lambda: run.get_maximum("durable_bytes"), "progress")
run.process.terminate()
run.process.wait()
if IS_CONTROL:
    run = cluster.start_get("data@v1", "disk/output", data, *options)
    wait_until(lambda: run.get_maximum("received_bytes"), "progress")
run_shell(f"fsfreeze -f {mount_point}")
try:
    origin = time.monotonic()
    if not IS_CONTROL:
        run = cluster.start_get("data@v1", "disk/output", data, *options)
    wait_for_runs([run], 70)
    print(describe_run(run, origin), f"{len(run.events)} JSON lines")
    has_ended = bool(run.get_summary())
finally:
    run_shell(f"fsfreeze -u {mount_point}")
sys.exit(int(not has_ended))

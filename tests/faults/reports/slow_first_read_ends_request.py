"""One read of 7 s ends a request with status 3 if its acknowledgement was late.

Trigger: the schedulers are paused for 16 s while `cep get` starts. The first read of the only holder then takes 7 s, as
after a disk's spin-up. All later reads are fast.
Expected: status 0. A blocked file is final only when the holder repeats that after 12 s.
Failure: status 3 about 5 s after the acknowledgement.
CONTROL=1 has only the slow read.
"""

import signal
import sys
import time

from harness.fuse_disk import FuseDisk
from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, list_events
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, read_times = Cluster(), generate_bytes(4 * MIB), []
cluster.add_holder("holder")
disk = FuseDisk(cluster.directory / "disk", {"a": data})
cluster.publish_path("data@v1", disk.mount_point / "a", "holder")
cluster.run_command("seal", "data@v1")
disk.drop_page_cache()


def delay_first_read(*_):
    read_times.append(time.monotonic())
    time.sleep(max(0, read_times[0] + 7 - time.monotonic()))


disk.read_hook = delay_first_read
paused = [] if IS_CONTROL else [cluster.processes[name] for name in cluster.schedulers]
for process in paused:
    process.send_signal(signal.SIGSTOP)
run = cluster.start_get("data@v1", "output", data)
time.sleep(16)
for process in paused:
    process.send_signal(signal.SIGCONT)
wait_for_runs([run], 60)
acknowledged_at = list_events(run, "acknowledged")[0]["seen_at"]
print(f"first read at {read_times[0] - acknowledged_at:.1f} s; {describe_run(run, acknowledged_at)}")
sys.exit(int(run.process.wait(20) != 0 or not run.verify_output()))

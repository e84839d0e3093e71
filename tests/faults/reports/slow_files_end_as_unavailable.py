"""A holder whose reads are slow, but all return, must not end a request as unavailable.

MODE=recall: the first read of each file takes DELAY_S seconds, as on hierarchical storage.
MODE=stall: a disk with one read per SEEK_S seconds stalls once for DELAY_S seconds.
DAMAGE=1 changes one byte in each of five files.
CONTROL=1 sets DELAY_S to 1.
"""

import sys
import threading
import time

from harness import fuse_disk
from harness.recorder import Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL, get_parameter

MODE, FILE_COUNT, WORKER_COUNT = get_parameter("MODE", "stall"), get_parameter("FILE_COUNT", 120), get_parameter("WORKER_COUNT", 4)
DELAY_S, SEEK_S = 1 if IS_CONTROL else get_parameter("DELAY_S", 7.0), get_parameter("SEEK_S", 0.25)

enter_namespaces()
cluster = Cluster()
cluster.add_holder("holder")
files = {f"w{i % WORKER_COUNT}-{i:04}": generate_bytes(get_parameter("FILE_BYTES", 200_000), i) for i in range(FILE_COUNT)}
disk = fuse_disk.FuseDisk(cluster.directory / "disk", files)
for start in range(0, FILE_COUNT, 100):
    link_directory = cluster.directory / f"links-{start}"
    link_directory.mkdir()
    for name in list(files)[start : start + 100]:
        (link_directory / name).symlink_to(disk.mount_point / name)
    cluster.publish_path("data@v1", link_directory, "holder", "--follow-external-links")
cluster.run_command("seal", "data@v1")
if get_parameter("DAMAGE", 0):
    for name in list(files)[:: FILE_COUNT // 5]:
        files[name] = bytes([files[name][0] ^ 1]) + files[name][1:]
disk.drop_page_cache()
ready_times, disk_lock, reads, origin = {}, threading.Lock(), [], time.monotonic()


def delay_read(name, offset, length):
    started_at = time.monotonic()
    if MODE == "recall":
        time.sleep(max(0, ready_times.setdefault(name, started_at + DELAY_S) - started_at))
    else:
        with disk_lock:
            if time.monotonic() > origin + 3:
                time.sleep(max(0, origin + 3 + DELAY_S - time.monotonic()))
            time.sleep(SEEK_S)
    reads.append(time.monotonic() - started_at)


disk.read_hook = delay_read
runs = [
    cluster.start_get("data@v1", f"output-{i}", b"", *(x for x in files if x.startswith(f"w{i}-"))) for i in range(WORKER_COUNT)
]
wait_for_runs(runs, 170)
for run in runs:
    print(describe_run(run, origin))
print(f"{len(reads)} reads, longest {max(reads):.1f} s")
reasons = {x["reason"] for run in runs for event in run.list_reports() for x in event["unavailable"]}
sys.exit(int("unreachable" in reasons))

"""A few healthy files among many blocked ones delay or withdraw the report of the blocked ones.

Trigger: reads of 600 files of the only holder block, and those of 10 files succeed. One worker requests all of them.
With SPACING=0 the healthy files are the last ones, and otherwise that many files apart.
Expected: all blocked bytes are reported as unavailable from 30 s after the acknowledgement on.
Failure: their report is withdrawn, and is complete again only after about 80 s.
CONTROL=1 has no healthy file.
"""

import threading
import time

from harness.downloads import start_cluster
from harness.fuse_disk import FuseDisk
from harness.recorder import generate_bytes, wait_for_runs
from harness.reports import count_reported_bytes, list_events
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

BLOCKED_COUNT, HEALTHY_COUNT = get_parameter("BLOCKED_COUNT", 600), get_parameter("HEALTHY_COUNT", 0 if IS_CONTROL else 10)
FILE_BYTES, SPACING = get_parameter("FILE_BYTES", 20_000), get_parameter("SPACING", 0)


def block_read(name, offset, length):
    if name.endswith(".blocked"):
        unblocked.wait()


cluster = start_cluster()
healthy_names = [f"{BLOCKED_COUNT - index * SPACING:05}-{index}.healthy" for index in range(HEALTHY_COUNT)]
names = [*healthy_names, *(f"{index:05}.blocked" for index in range(BLOCKED_COUNT))]
files = {name: generate_bytes(FILE_BYTES, index) for index, name in enumerate(names)}
disk, unblocked = FuseDisk(cluster.directory / "disk", files, uses_page_cache=False), threading.Event()
for start in range(0, len(names), 100):
    link_directory = cluster.directory / f"links-{start}"
    link_directory.mkdir()
    for name in names[start : start + 100]:
        (link_directory / name).symlink_to(disk.mount_point / name)
    cluster.publish_path("data@v1", link_directory, "holder-0", "--follow-external-links")
cluster.run_command("seal", "data@v1")
try:
    disk.read_hook = block_read
    run = cluster.start_get("data@v1", "output", None, "--allow-partial")
    wait_for_runs([run], 150)
finally:
    unblocked.set()
    time.sleep(1)
acknowledged_at = list_events(run, "acknowledged")[0]["seen_at"]
reports = [
    (round(event["seen_at"] - acknowledged_at, 1), count_reported_bytes(event) // FILE_BYTES)
    for event in list_events(run, "unavailable")
]
delivered_count = sum((run.output / name).exists() for name in healthy_names)
print(f"{run.get_summary().get('state')} after {run.get_duration():.1f} s, {delivered_count} healthy files delivered")
print("seconds and reported files:", reports)
counts = [0, *(count for time_s, count in reports if time_s <= 30)][-1:] + [count for time_s, count in reports if time_s > 30]
exit_with_verdict(min(counts) < BLOCKED_COUNT, f"{min(counts)} of {BLOCKED_COUNT} blocked files reported after 30 s")

"""One blocked file makes a scrub report all intact files of its batch as lost.

Trigger: reads of one of 50 files block. In the control, they fail at once. COMMAND=drain runs a drain instead.
Expected: status 3, with only that file as unavailable.
Failure: all 50 files "have no intact copy on a reachable node", although `cep get` reads the others.
"""

import threading

from harness import fuse_disk
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

FILE_BYTES = 100_000
cluster = start_cluster("target", scheduler_count=1)
cluster.add_holder("holder", "--disk-timeout", "3s")
files = {name: generate_bytes(FILE_BYTES, name) for name in ["a", "blocked", *(f"file-{index}" for index in range(48))]}
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", files, uses_page_cache=False)
for name in files:
    cluster.publish_path("ocean@v1", disk.mount_point / name, "holder")
cluster.run_command("seal", "ocean@v1")
is_released = threading.Event()


def fail_read(name, _offset, _length):
    if name != "blocked":
        return 0
    is_released.wait(0 if IS_CONTROL else None)
    return 5


disk.read_hook = fail_read
try:
    arguments = ["drain", "holder"] if get_parameter("COMMAND", "scrub") == "drain" else ["scrub", "ocean@v1"]
    _, summary = cluster.run_json(*arguments)
    assert cluster.download_file("ocean@v1", files["a"]) == 0, "the intact file is not served"
finally:
    is_released.set()
byte_count = sum(entry["byte_count"] for entry in summary["unavailable"])
exit_with_verdict(byte_count != FILE_BYTES, f"{byte_count} bytes are reported as unavailable, expected {FILE_BYTES}")

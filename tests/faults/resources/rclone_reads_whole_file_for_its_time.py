"""The gateway reads a whole file when rclone asks only for its time or its first bytes.

Expected: the holder sends less than a quarter of the file. CONTROL=1 passes another `--user-agent`. Requires `rclone`.
"""

from harness.file_tree import MIB, count_sent_bytes, create_content, start_server, write_files
from harness.local_cluster import start_cluster
from harness.rclone import format_remote, run_rclone
from harness.script import IS_CONTROL, run_reproduction

FILE_BYTES = 32 * MIB


def find_violations():
    with start_cluster() as cluster, start_server(cluster.config, "gateway") as server:
        version = cluster.create_version(write_files(cluster, {"state.bin": create_content(FILE_BYTES)}))
        options, path = ["--user-agent=other"] if IS_CONTROL else [], f"{format_remote(server)}/{version}/state.bin"
        for command in (["lsl"], ["cat", "--count=10", "--discard"]):
            run_rclone(*command, *options, path).check_returncode()
        if (sent_bytes := count_sent_bytes(cluster, 0)) > FILE_BYTES / 4:
            yield f"the holder has sent {sent_bytes} bytes for a listing and 10 bytes"


run_reproduction(find_violations)

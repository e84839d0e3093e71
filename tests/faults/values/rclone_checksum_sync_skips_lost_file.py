"""While a changed file of equal length has lost bytes, it has no MD5 hash, and `rclone sync --checksum` skips it.

Trigger: the only holder of the file's second half is killed.
Expected: the content of the version, or an error. CONTROL=1 kills no holder. Requires `rclone`.
"""

import signal

from harness.file_tree import MIB, create_content, publish_halves, start_server, write_files
from harness.local_cluster import start_cluster
from harness.rclone import SINGLE_ATTEMPT_OPTIONS, format_remote, run_rclone
from harness.script import IS_CONTROL, run_reproduction

VERSION, CONTENT = "ocean@v1", create_content(2 * MIB)


def find_violations():
    with start_cluster(node_count=2) as cluster, start_server(cluster.config, "gateway") as server:
        publish_halves(cluster, VERSION, "state.bin", CONTENT, MIB)
        output_directory = write_files(cluster, {"state.bin": bytes(len(CONTENT))})
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        result = run_rclone("sync", "--checksum", *SINGLE_ATTEMPT_OPTIONS, f"{format_remote(server)}/{VERSION}", output_directory)
        if result.returncode == 0 and (output_directory / "state.bin").read_bytes() != CONTENT:
            yield "rclone sync --checksum exits with 0, and keeps the earlier state.bin"


run_reproduction(find_violations)

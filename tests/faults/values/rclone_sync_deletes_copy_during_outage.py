"""While a file has lost bytes, rclone gets no time for it, so `sync` destroys an intact copy and `lsl` prints the current time.

Trigger: the only holder of the second half of a file is killed after a first `rclone sync` through another gateway.
Expected: the copy stays, and `lsl` prints the time of the seal. CONTROL=1 kills no holder. Requires `rclone`.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness.file_tree import MIB, create_content, publish_halves, start_server
from harness.local_cluster import start_cluster
from harness.rclone import SINGLE_ATTEMPT_OPTIONS, format_remote, run_rclone
from harness.script import IS_CONTROL, run_reproduction

VERSION, CONTENT = "ocean@v1", create_content(8 * MIB)


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_halves(cluster, VERSION, "state.bin", CONTENT, 4 * MIB)
        output_directory = cluster.create_directory()
        with start_server(cluster.config, "gateway") as server:
            remote = f"{format_remote(server)}/{VERSION}"
            run_rclone("sync", remote, output_directory).check_returncode()
            expected_listing = run_rclone("lsl", remote).stdout
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        with start_server(cluster.config, "gateway") as server, ThreadPoolExecutor() as executor:
            remote = f"{format_remote(server)}/{VERSION}"
            listing = executor.submit(run_rclone, "lsl", *SINGLE_ATTEMPT_OPTIONS, remote)
            result = run_rclone("sync", *SINGLE_ATTEMPT_OPTIONS, remote, output_directory)
            if listing.result().stdout != expected_listing:
                yield f"rclone lsl prints {listing.result().stdout!r}; expected {expected_listing!r}"
        copy = output_directory / "state.bin"
        if not copy.exists() or copy.read_bytes() != CONTENT:
            yield f"rclone sync has destroyed an intact copy: {result.stderr[-400:]}"


run_reproduction(find_violations)

"""rclone takes a file whose `HEAD` fails for a directory, whose listing is empty. `copy` and `cat` then exit with 0 and no data.

Triggers: the only holder of the file's second half is killed; or it is slower than rclone's `--timeout` for a hash.
Expected: the content or a failure. The reachable bytes can be read. CONTROL=1 has neither trigger. Requires `rclone`.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness.file_tree import MIB, create_content, publish_halves, start_server
from harness.local_cluster import start_cluster
from harness.rclone import SINGLE_ATTEMPT_OPTIONS, format_remote, run_rclone
from harness.script import IS_CONTROL, run_reproduction

VERSION, CONTENT = "ocean@v1", b"prefix" + create_content(8 * MIB)


def check_copy(cluster, path, *options):
    copy = cluster.create_directory() / "state.bin"
    result = run_rclone("copy", *SINGLE_ATTEMPT_OPTIONS, *options, path, copy.parent)
    if result.returncode == 0 and not (copy.exists() and copy.read_bytes() == CONTENT):
        return [f"rclone copy with options {options} exits with 0 and has not copied the file"]
    return []


def check_prefix(path):
    result = run_rclone("cat", *SINGLE_ATTEMPT_OPTIONS, "--count=6", path)
    if result.stdout != "prefix":
        return [f"rclone cat of reachable bytes exits with {result.returncode} and prints {result.stdout!r}"]
    return []


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_halves(cluster, VERSION, "state.bin", CONTENT, 4 * MIB)
        with start_server(cluster.config, "gateway") as server, ThreadPoolExecutor() as executor:
            path = f"{format_remote(server)}/{VERSION}/state.bin"
            if not IS_CONTROL:
                cluster.send_signal("node-1", signal.SIGKILL)
            checks = [executor.submit(check_copy, cluster, path, *options) for options in ([], ["--timeout=1s"])]
            for check in [*checks, executor.submit(check_prefix, path)]:
                yield from check.result()


run_reproduction(find_violations)

"""A reader is removed from `--readers` while its mount runs, and then opens a file.

Expected: `EIO`, and the mount logs the cause. CONTROL=1 removes the version instead.
"""

import time

from harness.file_tree import measure_call, start_server, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        version, mountpoint = cluster.create_version(write_files(cluster, {"a": b"1"})), cluster.create_directory()
        log_path, config = cluster.directory / "mount.log", cluster.cluster_directory / "reader.toml"
        with open(log_path, "w") as log, start_server(config, "mount", mountpoint, log=log):
            assert (mountpoint / version / "a").read_bytes() == b"1"
            earlier_log = log_path.read_text()
            cluster.run_command(*(["rm", version] if IS_CONTROL else ["dataset", "set", "ocean", "--readers", "none"]))
            time.sleep(10)
            for _ in range(5):
                assert isinstance(measure_call((mountpoint / version / "a").read_bytes)[0], OSError)
                time.sleep(1)
            if log_path.read_text() == earlier_log:
                yield "5 reads failed, and the mount logged nothing"


run_reproduction(find_violations)

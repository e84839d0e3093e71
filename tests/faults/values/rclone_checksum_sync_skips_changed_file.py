"""`rclone sync --checksum` copies two versions from the S3 interface into one directory. One file differs at equal length.

Expected: the content of the second version, or an error. CONTROL=1 leaves out `--checksum`. Requires `rclone`.
"""

from harness.file_tree import create_content, start_server, write_files
from harness.local_cluster import start_cluster
from harness.rclone import format_remote, run_rclone
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster, start_server(cluster.config, "gateway") as server:
        output_directory = cluster.create_directory()
        for seed in (1, 2):
            content = create_content(10_000, seed)
            version = cluster.create_version(write_files(cluster, {"state.bin": content, "grid.bin": b"grid"}))
            result = run_rclone(
                "sync", *([] if IS_CONTROL else ["--checksum"]), f"{format_remote(server)}/{version}", output_directory
            )
            assert seed == 2 or result.returncode == 0, f"the first sync failed: {result.stderr}"
        if result.returncode == 0 and (output_directory / "state.bin").read_bytes() != content:
            yield f"rclone sync of {version} exited with 0 and stderr={result.stderr!r}, and kept the earlier state.bin"


run_reproduction(find_violations)

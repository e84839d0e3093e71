"""`rclone sync --checksum` copies two versions from the S3 interface into one directory. One file differs at equal length.

Expected: the content of the second version, or an error. CONTROL=1 leaves out `--checksum`. Requires `rclone`.
"""

import os
import subprocess

from harness.file_tree import create_content, start_server, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def format_remote(server):
    info = server.info
    keys = f"access_key_id={info['access_key_id']},secret_access_key={info['secret_access_key']}"
    return f":s3,provider=Other,{keys},endpoint='{info['s3_endpoint']}':cep"


def run_rclone(*arguments):
    environment = {"PATH": os.environ["PATH"], "AWS_EC2_METADATA_DISABLED": "true"}
    return subprocess.run(
        ["rclone", "--config", os.devnull, *arguments], capture_output=True, text=True, timeout=100, env=environment
    )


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

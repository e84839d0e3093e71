"""`cp -au` copies each newly sealed version of a growing file from the mount into one directory.

Expected: the copy has the content of the latest version. CONTROL=1 leaves out `-u`.
"""

import subprocess
import time

from harness.file_tree import start_mount, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

VERSION_COUNT = 8


def find_violations():
    with start_cluster() as cluster, start_mount(cluster) as mountpoint:
        output_directory = cluster.create_directory()
        for step in range(VERSION_COUNT):
            content = b"".join(b"step %d\n" % index for index in range(step + 1))
            version = cluster.create_version(write_files(cluster, {"history.txt": content}))
            subprocess.run(["cp", "-a" if IS_CONTROL else "-au", f"{mountpoint / version}/.", output_directory], check=True)
            copied_content = (output_directory / "history.txt").read_bytes()
            if copied_content != content:
                date = time.strftime("%F", time.gmtime((mountpoint / version / "history.txt").stat().st_mtime))
                yield f"cp exited with 0 for {version} (mtime {date}); the copy has {len(copied_content)} of {len(content)} bytes"


run_reproduction(find_violations)

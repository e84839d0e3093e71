"""A download of many small files must complete with few descriptors, also where it cannot rely on `syncfs`.

Trigger: a limit of 128 descriptors, and an output on an overlay or on the local file system. CONTROL=1 sets no limit.
"""

import subprocess

from harness import recorder
from harness.downloads import mount_filesystem, publish_files, start_cluster
from harness.script import IS_CONTROL, run_reproduction

FILE_COUNT, DESCRIPTOR_LIMIT = 3000, 128


def find_violations():
    cluster = start_cluster()
    publish_files(cluster, "ocean@v1", {f"f{index}": b"%d" % index for index in range(FILE_COUNT)})
    local, merged = cluster.directory / "local", cluster.directory / "merged"
    mount_filesystem("tmpfs", local, "-t", "tmpfs")
    for name in ("lower", "upper", "work"):
        (local / name).mkdir()
    mount_filesystem(
        "overlay", merged, "-t", "overlay", "-o", f"lowerdir={local}/lower,upperdir={local}/upper,workdir={local}/work"
    )
    prefix = [] if IS_CONTROL else ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    for directory in (local, merged):
        command = [*prefix, recorder.BINARY, "--config", cluster.config, "get", "ocean@v1", "--output", directory / "output"]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            yield f"the download to {directory.name} exits with {result.returncode}: {result.stderr}"


run_reproduction(find_violations)

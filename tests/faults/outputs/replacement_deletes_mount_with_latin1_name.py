"""`--overwrite` and `--update` delete the files of a mounted file system, if the path of its mount point is not UTF-8.

Trigger: the output is below a directory with a Latin-1 name, and contains a bind mount.
Expected: status 2, and the mounted files stay. CONTROL=1 encodes that name in UTF-8.
UNRELATED=1 gives the Latin-1 name only to a mount point outside the output.
"""

import os
import subprocess

from harness import downloads, recorder, script

UNRELATED = script.get_parameter("UNRELATED", 0)


def find_violations():
    cluster = downloads.start_cluster()
    downloads.publish_files(cluster, "run@1", {"ice/a": b"1", "ocean/a": b"2"})
    downloads.publish_files(cluster, "run@2", {"ice/a": b"3", "ocean/a": b"4"})
    parent = cluster.directory / os.fsdecode("données".encode("utf-8" if script.IS_CONTROL else "latin-1"))
    if UNRELATED:
        downloads.mount_filesystem("tmpfs", parent, "-t", "tmpfs")
        parent = cluster.directory
    parent.mkdir(exist_ok=True)
    for option, content in (("--overwrite", b"the user's only copy"), ("--update", b"2")):
        output, source = parent / f"mirror{option}", cluster.directory / f"source{option}"
        command = [recorder.BINARY, "--config", cluster.config, "get", "-o", output]
        subprocess.run([*command, "run@1"], check=True, capture_output=True)
        source.mkdir()
        (source / "a").write_bytes(content)
        downloads.mount_filesystem(source, output / "ocean", "--bind")
        status = subprocess.run([*command, "run@2", option], capture_output=True).returncode
        if not (source / "a").exists():
            yield f"{option} exits with {status}, and has deleted the file of the mounted directory"


script.run_reproduction(find_violations)

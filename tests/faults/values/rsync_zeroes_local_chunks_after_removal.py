"""rsync and `cp -u` get no substitute for a chunk of a removed version. rsync would replace good local files with zeros.

Trigger: a local copy of version 1 exists. `rsync -aP` updates it to version 2, which is removed meanwhile. `cp -u` then runs.
Expected: each command fails, and each local file but the one in transfer is that of version 1 or 2.
CONTROL=1 removes nothing.
"""

import subprocess
import time

from harness.file_tree import create_content, start_mount, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

NAMES = [f"temp.zarr/{index}.0" for index in range(100)]
OLD_FILES, NEW_FILES = ({name: create_content(100_000, seed + index) for index, name in enumerate(NAMES)} for seed in (0, 1000))


def list_damaged_files(directory):
    contents = {name: (directory / name).read_bytes() for name in NAMES}
    return {
        name: f"{len(it)} bytes, {it.count(0)} zeros"
        for name, it in contents.items()
        if it not in (OLD_FILES[name], NEW_FILES[name])
    }


def find_violations():
    with start_cluster() as cluster, start_mount(cluster) as mountpoint:
        version = cluster.create_version(write_files(cluster, NEW_FILES))
        copy = write_files(cluster, OLD_FILES)
        command = ["rsync", "-aPI", "--bwlimit=500", f"{mountpoint / version}/", copy]
        rsync = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_command("rm", version)
        print("rsync:", rsync.communicate(timeout=90)[1][-500:], rsync.returncode)
        # rsync keeps the file that it was reading at the removal.
        if len(damaged := list_damaged_files(copy)) > 1:
            yield f"rsync has replaced {len(damaged)} good files: {list(damaged.items())[-2:]}"
        # The kernel may still have the attributes from before the removal.
        time.sleep(10)
        copy = write_files(cluster, OLD_FILES)
        status = subprocess.run(["cp", "-u", mountpoint / version / NAMES[0], copy / "temp.zarr"]).returncode
        if status == 0 and not IS_CONTROL:
            yield "cp -u of a removed file exits with 0"


run_reproduction(find_violations)

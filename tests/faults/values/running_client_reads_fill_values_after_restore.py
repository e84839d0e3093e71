"""After a restore, a running Python process reads fill values in place of the chunks of a version that was published again.

Trigger: the process reads a Zarr array of run@v1 whose last chunks are not yet written. A restore of the schedulers loses
run@v1. The model, which has written those chunks meanwhile, publishes its store under that name again, as docs/recovery.md
advises for missing versions. The process then opens the array anew.
Expected: the values of the version that now has this name, or an error, as the mount gives for another digest.
CONTROL=1 leaves out the first read.
"""

import os
import time

import zarr
from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction

URL = "cep://run@v1/store.zarr"


def read_values():
    return zarr.open_array(URL, mode="r")[:].tolist()


def find_violations():
    cluster = start_cluster("holder")
    os.environ["CEP_CONFIG"] = str(cluster.config)
    cluster.create_backups("backup")
    source = cluster.directory / "run"
    array = zarr.create_array(str(source / "store.zarr"), shape=(8,), chunks=(2,), dtype="i4", fill_value=0)
    array[:4] = 1
    cluster.publish_path("run@v1", source, "holder")
    cluster.run_command("seal", "run@v1")
    if not IS_CONTROL:
        assert read_values() == [1, 1, 1, 1, 0, 0, 0, 0]

    cluster.restore_cluster("backup", "holder")
    assert cluster.list_versions() == {}, "the restore has not lost run@v1"
    array[:2], array[4:] = 3, 2
    cluster.publish_path("run@v1", source, "holder")
    cluster.run_command("seal", "run@v1")
    expected = array[:].tolist()
    # Longer than the documented 20 s for which a cache may serve a removed version.
    time.sleep(25)
    for attempt in range(2):
        try:
            actual = read_values()
        except Exception as error:
            assert not IS_CONTROL, error
            print(f"read {attempt} raises {error!r}")
            continue
        if actual != expected:
            yield f"read {attempt} returns {actual}, but run@v1 has {expected}"


run_reproduction(find_violations)

"""`gdal_translate` copies a Zarr array of ones, with nested chunk keys, from a mount while there is no leader.

The mount has cached all but one chunk.
Expected: it waits with reports, and gives the right result after the outage. CONTROL=1 keeps the scheduler.
"""

import numpy
import zarr
from harness.local_cluster import start_cluster
from harness.mount_outages import run_process, start_observed_mount, stop_server
from harness.script import run_reproduction


def copy_array(cluster, path, *options):
    output_path = cluster.create_directory() / "copy.bil"
    process = run_process("gdal_translate", "-q", "-of", "EHdr", *options, path, output_path)
    return process, process.returncode or numpy.count_nonzero(numpy.fromfile(output_path, "f4") != 1)


def find_violations():
    with start_cluster() as cluster:
        source_directory = cluster.create_directory()
        values = numpy.ones((40, 10), "f4")
        options = {"zarr_format": 2, "compressors": None, "chunk_key_encoding": {"name": "v2", "separator": "/"}}
        zarr.create_array(source_directory / "sst.zarr", data=values, chunks=(10, 10), fill_value=0, **options)
        version = cluster.create_version(source_directory)
        with start_observed_mount(cluster) as mount:
            path = mount.path / version / "sst.zarr"
            process, wrong_count = copy_array(cluster, path, "-srcwin", 0, 0, 10, 30)
            assert (process.returncode, wrong_count) == (0, 0), process.stderr
            with stop_server(cluster, "scheduler-0") as outage:
                process, wrong_count = copy_array(cluster, path)
            if wrong_count:
                yield f"gdal_translate exited with {process.returncode}, and wrote {wrong_count} of {values.size} fill values"
            yield from mount.find_silences(outage, "gdal_translate", "leader")


run_reproduction(find_violations)

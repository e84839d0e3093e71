"""`gdal_translate` copies an ENVI raster of ones from a mount. The holder of the last 40% is dead.

Expected: it waits with reports, and gives the right result after the outage. CONTROL=1 keeps the holder.
"""

import numpy
from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import find_wrong_result, run_process
from harness.script import run_reproduction

HEADER = b"ENVI\nsamples = 1000\nlines = 1000\nbands = 1\nheader offset = 0\ndata type = 4\ninterleave = bsq\nbyte order = 0\n"


def find_violations():
    with start_cluster(node_count=2) as cluster:

        def copy_raster(path):
            output_path = cluster.create_directory() / "copy.bil"
            process = run_process("gdal_translate", "-q", "-of", "EHdr", path, output_path)
            return process, process.returncode or f"{numpy.count_nonzero(numpy.fromfile(output_path, 'f4') == 0)} zeros"

        source_directory = write_files(cluster, {"sst.hdr": HEADER, "sst.dat": numpy.ones((1000, 1000), "<f4").tobytes()})
        yield from find_wrong_result(cluster, source_directory, "sst.dat", copy_raster)


run_reproduction(find_violations)

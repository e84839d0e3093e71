"""A process that has loaded libgdal can open a chunk of a removed store, and `numpy.fromfile` ignores the failed read.

Expected: `numpy.fromfile` raises, and GDAL in the same process fails for a compressed chunk. CONTROL=1 removes nothing.
"""

import ctypes
import ctypes.util
import time

import numpy as np
import zarr
from harness.file_tree import start_mount
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def open_stream(path):
    """Opens `path` as C programs do, without `O_CLOEXEC`."""
    descriptor = ctypes.CDLL(None).open(bytes(path), 0)
    return open(descriptor if descriptor >= 0 else path, "rb")


def find_violations():
    gdal = ctypes.CDLL(ctypes.util.find_library("gdal"))
    gdal.GDALOpen.restype = gdal.GDALGetRasterBand.restype = ctypes.c_void_p
    gdal.GDALAllRegister()
    with start_cluster() as cluster, start_mount(cluster) as mountpoint:
        source = cluster.create_directory()
        for name, compressors in (("plain.zarr", None), ("zlib.zarr", {"id": "zlib"})):
            zarr.create_array(source / name, data=np.ones((2, 100)), chunks=(1, 100), zarr_format=2, compressors=compressors)
        directory = mountpoint / cluster.create_version(source)
        dataset = ctypes.c_void_p(gdal.GDALOpen(bytes(directory / "zlib.zarr"), 0))
        band = ctypes.c_void_p(gdal.GDALGetRasterBand(dataset, 1))
        assert np.fromfile(directory / "plain.zarr/0.0").sum() == 100
        if not IS_CONTROL:
            cluster.run_command("rm", directory.name)
            time.sleep(10)
        reads = {
            "the path": np.fromfile,
            "the path, with a count": lambda path: np.fromfile(path, count=100),
            "a stream of C": lambda path: np.fromfile(open_stream(path)),
        }
        for label, read_values in reads.items():
            for name in ("0.0", "1.0"):
                try:
                    values = read_values(directory / "plain.zarr" / name)
                except OSError:
                    assert not IS_CONTROL
                    continue
                if not np.array_equal(values, np.ones(100)):
                    yield f"numpy.fromfile of {label} returns {len(values)} wrong values of {name}"
        row = np.zeros(100)
        if gdal.GDALReadBlock(band, 0, 1, row.ctypes.data_as(ctypes.c_void_p)) == 0 and row.sum() != 100:
            yield "GDAL returns fill values"


run_reproduction(find_violations)

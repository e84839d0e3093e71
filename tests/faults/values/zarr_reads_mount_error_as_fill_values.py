"""zarr-python 2 and GDAL do not read a store in the mount as fill values after its removal, nor while there is no leader.

Trigger: a store with flat or nested chunk keys is opened by its path in the mount, and one chunk is read. The version is then
removed, or the scheduler is down for 50 s.
Expected: an error after the removal, also for the chunk that was read. The values after the outage.
Failure: fill values. zarr-python 2 calls `os.path.isfile` for each chunk, and GDAL takes a failed `open` for an absent one.
The reader makes the imports and calls of zarr-python 2, or uses that library if ZARR_2_PATH is a directory with it.
CONTROL=1 has no fault.
"""

import contextlib
import os
import subprocess
import sys
import time

import numpy as np
import zarr
from harness.local_cluster import start_cluster
from harness.mount_outages import start_observed_mount, stop_server
from harness.script import IS_CONTROL, get_parameter, run_reproduction

ZARR_2_PATH = get_parameter("ZARR_2_PATH", "")
READER = """
import ctypes, ctypes.util, os, sys
import numpy as np
library, path, separator = sys.argv[1:]

if library == "gdal":
    gdal = ctypes.CDLL(ctypes.util.find_library("gdal"))
    gdal.GDALOpen.restype = gdal.GDALGetRasterBand.restype = ctypes.c_void_p
    gdal.GDALAllRegister()
    band = ctypes.c_void_p(gdal.GDALGetRasterBand(ctypes.c_void_p(gdal.GDALOpen(path.encode(), 0)), 1))
elif os.environ["PYTHONPATH"]:
    import zarr
    array = zarr.open_array(path, mode="r")
else:
    import numcodecs
    open(f"{path}/.zarray").close()

def read_row(index):
    if library == "gdal":
        row = np.zeros(100)
        if gdal.GDALReadBlock(band, 0, index, row.ctypes.data_as(ctypes.c_void_p)) != 0:
            raise OSError
        return row
    if os.environ["PYTHONPATH"]:
        return array[index]
    chunk_path = f"{path}/{index}{separator}0"
    return np.frombuffer(open(chunk_path, "rb").read()) if os.path.isfile(chunk_path) else np.zeros(100)

for index in map(int, sys.stdin):
    try:
        print(read_row(index).sum(), flush=True)
    except OSError:
        print("error", flush=True)
"""
STORES = {"flat.zarr": ".", "nested": "/"}


def start_readers(stack, directory):
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "env": os.environ | {"PYTHONPATH": ZARR_2_PATH}}
    commands = [[library, directory / name, separator] for library in ("zarr", "gdal") for name, separator in STORES.items()]
    readers = [stack.enter_context(subprocess.Popen([sys.executable, "-c", READER, *command], **options)) for command in commands]
    assert not (violations := list(check_row(readers, 0, "100.0"))), violations
    return readers


def check_row(readers, index, expected):
    for reader in readers:
        print(index, file=reader.stdin, flush=True)
    for reader in readers:
        if (actual := reader.stdout.readline().strip()) != expected:
            yield f"{reader.args[3:]}: the sum of row {index} is {actual!r}; expected {expected!r}"


def find_violations():
    with start_cluster() as cluster, start_observed_mount(cluster) as mount, contextlib.ExitStack() as stack:
        source = cluster.create_directory()
        for name, separator in STORES.items():
            options = {"zarr_format": 2, "compressors": None, "chunk_key_encoding": {"name": "v2", "separator": separator}}
            zarr.create_array(source / name, data=np.ones((2, 100)), chunks=(1, 100), fill_value=0, **options)
        removed_version, version = (cluster.create_version(source) for _ in range(2))
        readers = start_readers(stack, mount.path / removed_version)
        if not IS_CONTROL:
            cluster.run_command("rm", removed_version)
            time.sleep(10)
        for index in (1, 0, 1):
            yield from check_row(readers, index, "100.0" if IS_CONTROL else "error")
        readers = start_readers(stack, mount.path / version)
        with stop_server(cluster, "scheduler-0") as outage:
            yield from check_row(readers, 1, "100.0")
        yield from mount.find_silences(outage, "leader")


run_reproduction(find_violations)

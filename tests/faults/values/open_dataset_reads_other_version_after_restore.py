"""After a restore, an open dataset decodes the bytes of another version at the offsets of the one that it has opened.

Trigger: a `DatasetReader`, a lazy xarray dataset and an fsspec file of run@v1 are open. A restore of the schedulers loses
run@v1, and the model publishes its present output under that name, which has a longer header and other values.
Expected: each read returns the values of the opened version, or raises, as an unpickled reader does.
CONTROL=1 publishes the same files again.
"""

import os
import time

import cep
import fsspec
import numpy
import xarray
from harness.access import start_cluster
from harness.recorder import MIB
from harness.script import IS_CONTROL, run_reproduction

FORMATS = {"classic.nc": "NETCDF3_64BIT", "hdf5.nc": "NETCDF4"}


def write_output(path, step, history):
    path.mkdir()
    variables = {
        name: (("time", "x"), numpy.full((4, 100_000), value + step, "f4")) for name, value in (("thetao", 10), ("so", 35))
    }
    for name, file_format in FORMATS.items():
        xarray.Dataset(variables, attrs={"history": history}).to_netcdf(path / name, format=file_format)
    (path / "raw").write_bytes(bytes([step]) * (8 * MIB))
    return path


def publish_output(cluster, path):
    cluster.publish_path("run@v1", path, "holder")
    cluster.run_command("seal", "run@v1")


def read_tail(file):
    file.seek(6 * MIB)
    return list(file.read(4))


def find_violations():
    cluster = start_cluster("holder")
    os.environ["CEP_CONFIG"] = str(cluster.config)
    cluster.create_backups("backup")
    first_path = write_output(cluster.directory / "first", 0, "created")
    publish_output(cluster, first_path)
    readers = {name: cep.DatasetReader(f"cep://run@v1/{name}") for name in FORMATS}
    dataset = xarray.open_dataset("cep://run@v1/classic.nc", engine="cep")
    file = fsspec.filesystem("cep").open("cep://run@v1/raw", block_size=4096)
    assert file.read(4) == bytes(4)

    cluster.restore_cluster("backup", "holder")
    assert cluster.list_versions() == {}, "the restore has not lost run@v1"
    publish_output(cluster, first_path if IS_CONTROL else write_output(cluster.directory / "second", 1, "restarted " * 1001))
    time.sleep(3)
    reads = {
        f"DatasetReader of {name}": (lambda reader=reader: reader.read("so").so.values, 35) for name, reader in readers.items()
    }
    reads |= {"the xarray dataset": (lambda: dataset.so.values, 35), "the open file": (lambda: read_tail(file), 0)}
    for label, (read_values, expected) in reads.items():
        try:
            actual = numpy.unique(read_values()).tolist()
        except Exception as error:
            assert not IS_CONTROL, error
            print(f"{label} raises {error!r}")
            continue
        if actual != [expected]:
            yield f"{label} returns the values {actual[:4]}, expected {[expected]}"


run_reproduction(find_violations)

"""After a restore, a forked or unpickled copy of an open file or dataset continues with the bytes of another version.

Trigger: a file and a `DatasetReader` of run@v1 are open. A restore of the schedulers loses run@v1, which is then published with
other values. The copies have a client of their own, which has never seen the first digest.
Expected: the values of the opened version, or an error. CONTROL=1 publishes the same values again.
"""

import multiprocessing
import os
import pickle

import cep
import fsspec
import numpy
import xarray
from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction

LENGTH = 100_000


def publish_value(cluster, value, label):
    path = cluster.directory / label
    path.mkdir()
    xarray.Dataset({"v": ("x", numpy.full(LENGTH, value, "i1"))}).to_netcdf(path / "a.nc", engine="scipy")
    cluster.publish_path("run@v1", path, "holder")
    cluster.run_command("seal", "run@v1")


def read_middle(file):
    file.seek(LENGTH // 2)
    return file.read(1)[0]


def send_value(read_value, connection):
    try:
        connection.send(int(read_value()))
    except cep.CepError as error:
        connection.send(repr(error))


def find_violations():
    cluster = start_cluster("holder")
    os.environ["CEP_CONFIG"] = str(cluster.config)
    cluster.create_backups("backup")
    publish_value(cluster, 1, "first")
    reader, file = cep.DatasetReader("cep://run@v1/a.nc"), fsspec.filesystem("cep").open("run@v1/a.nc", block_size=4096)
    assert file.read(3) == b"CDF"
    pickled_file = pickle.dumps(file)

    cluster.restore_cluster("backup", "holder")
    publish_value(cluster, 1 if IS_CONTROL else 2, "second")
    reads = {
        "the forked reader": lambda: reader.read("v").v[0],
        "the forked file": lambda: read_middle(file),
        "the unpickled file": lambda: read_middle(pickle.loads(pickled_file)),
    }
    for label, read_value in reads.items():
        receiver, sender = multiprocessing.Pipe(duplex=False)
        process = multiprocessing.get_context("fork").Process(target=send_value, args=(read_value, sender))
        process.start()
        sender.close()
        result = receiver.recv()
        process.join()
        print(f"{label}: {result}")
        assert result == 1 or not IS_CONTROL, result
        if isinstance(result, int) and result != 1:
            yield f"{label} returns {result}; expected 1"


run_reproduction(find_violations)

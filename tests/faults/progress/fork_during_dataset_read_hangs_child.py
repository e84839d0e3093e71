"""A process that is forked while another thread reads a dataset can read that dataset too."""

import multiprocessing
import threading
import time

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

FORK_COUNT = 200
TIMEOUT_S = 25


def find_blocked_fork(read_values):
    """Return the index of the first child whose `read_values` does not return, or None."""
    stop = threading.Event()

    def repeat_reads():
        while not IS_CONTROL and not stop.is_set():
            read_values()

    read_values()
    thread = threading.Thread(target=repeat_reads)
    thread.start()
    try:
        for index in range(FORK_COUNT):
            time.sleep(0.02)
            child = multiprocessing.get_context("fork").Process(target=read_values)
            child.start()
            child.join(TIMEOUT_S)
            if child.is_alive():
                child.kill()
                return index
            assert child.exitcode == 0, f"child {index} exited with {child.exitcode}"
        return None
    finally:
        stop.set()
        thread.join()


def find_violations():
    with start_cluster() as cluster:
        source, output = cluster.create_directory() / "ocean.nc", cluster.directory / "basin.bin"
        dataset = xr.Dataset({f"tracer_{index}": ("x", np.arange(1000.0)) for index in range(8)})
        dataset.to_netcdf(source, engine="h5netcdf")
        url = f"cep://{cluster.create_version(source)}/ocean.nc"
        cep.download_dataset(url, output=output)
        opened = cep.open_output(output)
        for name, read_values in (
            ("read_dataset", lambda: cep.read_dataset(url)),
            ("open_output", lambda: opened.isel(x=slice(500)).load()),
        ):
            if (index := find_blocked_fork(read_values)) is not None:
                yield f"{name}: child {index} has not returned within {TIMEOUT_S} s"


if __name__ == "__main__":
    run_reproduction(find_violations)

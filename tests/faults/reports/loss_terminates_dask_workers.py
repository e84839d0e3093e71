"""A holder's crash during a computation of dask.distributed ends all dask workers, and the computation hangs.

Trigger: `xarray.open_mfdataset(urls, engine="h5netcdf")`; the only holder is killed
after the first tasks. xarray reads the file's header whenever a worker unpickles a task, and a dask worker closes
after an exception there.
Expected: `UnavailableError` within 30 s, and running workers. CONTROL=1 reads a Zarr store with the same crash.
"""

import signal
import time

import cep
import distributed
import h5py
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

FILE_COUNT, WORKER_COUNT, TIMEOUT_S = 100, 2, 75


def process_block(values, marker_path):
    marker_path.touch()
    time.sleep(0.2)
    return values


def find_violations():
    with start_cluster() as cluster:
        directory, marker_path = cluster.create_directory(), cluster.directory / "started"
        for index in range(FILE_COUNT):
            original = xr.Dataset({"tos": (("time", "x"), np.ones((1, 20_000)))}, {"time": [index]})
            if IS_CONTROL:
                original.to_zarr(directory / str(index), zarr_format=2)
            else:
                original.to_netcdf(directory / str(index))
        version = cluster.create_version(directory)
        urls = [f"cep://{version}/{index}" for index in range(FILE_COUNT)]
        options = {"threads_per_worker": 1, "host": "127.0.0.1", "dashboard_address": None}
        with distributed.Client(n_workers=WORKER_COUNT, **options) as client:
            dataset = xr.open_mfdataset(urls, engine="zarr" if IS_CONTROL else "h5netcdf")
            future = client.compute(dataset.tos.data.map_blocks(process_block, marker_path, meta=np.ones((0, 0))).sum())
            while not marker_path.exists():
                assert not future.done(), future.result()
                time.sleep(0.05)
            time.sleep(2)
            cluster.send_signal("node-0", signal.SIGKILL)
            started_at = time.monotonic()
            try:
                future.result(timeout=TIMEOUT_S)
            except cep.UnavailableError:
                print(f"UnavailableError after {time.monotonic() - started_at:.0f} s")
            except Exception as error:
                yield f"after {time.monotonic() - started_at:.0f} s, the future is {future.status}: {error!r:.200}"
            else:
                raise AssertionError("the computation has ended before the crash")
            if (worker_count := len(client.nthreads())) != WORKER_COUNT:
                yield f"{worker_count} of {WORKER_COUNT} dask workers remain"
        # HDF5 crashes at exit if a daemon thread, such as dask's scheduler, still has a Python file open, also without cep.
        for file_id in h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE):
            if file_id.valid:
                h5py.File(file_id).close()


if __name__ == "__main__":
    run_reproduction(find_violations)

"""A dataset that is opened again from a glob of versions gets the dask results of the earlier open, without an error.

Trigger: `cep://run@step-*/out.nc` is opened with `chunks={}`, a further step is sealed, and the same URL is opened again. Both
datasets have the same dask names, so a computation with both, or a cluster that still holds the first result, returns the values
of one.
Expected: each dataset has the mean of its own files, or the open raises `ValueError`. CONTROL=1 passes the matches as a list.
"""

import dask
import distributed
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def seal_step(cluster, step):
    directory = cluster.create_directory()
    xr.Dataset({"sst": ("time", [float(step)])}, {"time": [step]}).to_netcdf(directory / "out.nc")
    cluster.publish_path(f"run@step-{step}", directory, 0)
    cluster.run_command("seal", f"run@step-{step}")


def open_steps(steps):
    url = [f"cep://run@step-{step}/out.nc" for step in steps] if IS_CONTROL else "cep://run@step-*/out.nc"
    dataset = xr.open_dataset(url, engine="cep", chunks={})
    assert dataset.time.values.tolist() == steps
    return dataset


def find_violations():
    options = {"processes": False, "n_workers": 1, "protocol": "tcp", "host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}
    with start_cluster() as cluster, distributed.Client(**options):
        for step in (1, 2, 3):
            seal_step(cluster, step)
        try:
            earlier = open_steps([1, 2, 3])
        except ValueError:
            return
        earlier_mean = earlier.sst.mean().persist()
        assert float(earlier_mean) == 2
        seal_step(cluster, 4)
        later = open_steps([1, 2, 3, 4])
        if (mean := float(later.sst.mean())) != 2.5:
            yield f"on a dask cluster, the mean of the steps 1 to 4 is {mean}; expected 2.5"
        maxima = [float(item) for item in dask.compute(earlier.sst.max(), later.sst.max(), scheduler="threads")]
        if maxima != [3, 4]:
            yield f"with threads, the maxima of both datasets are {maxima}; expected [3.0, 4.0]"


run_reproduction(find_violations)

"""A removed version reads as Zarr fill values behind fsspec's local file caches.

Trigger: `xarray.open_zarr("simplecache::cep://...")` or `filecache::`, then `cep rm` of the version.
Expected: loading the variable raises, as it does for the plain URL.
Failure: every chunk that is not cached yet is NaN, without an error or a warning.
CONTROL=1 does not remove the version.
"""

import time

import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source_directory = cluster.create_directory()
        expected = xr.Dataset({"thetao": (("time", "x"), np.arange(24.0).reshape(6, 4))})
        expected.to_zarr(source_directory / "a.zarr", zarr_format=2, encoding={"thetao": {"chunks": (1, 4)}})
        version = cluster.create_version(source_directory)
        datasets = {}
        for protocol in ("simplecache", "filecache"):
            options = {protocol: {"cache_storage": str(cluster.create_directory())}}
            datasets[protocol] = xr.open_zarr(f"{protocol}::cep://{version}/a.zarr", storage_options=options)
            assert datasets[protocol].thetao[0].equals(expected.thetao[0])
        if not IS_CONTROL:
            cluster.run_command("rm", version)
            time.sleep(1)
        for protocol, dataset in datasets.items():
            try:
                values = dataset.thetao.values
            except (OSError, RuntimeError) as error:
                assert not IS_CONTROL, error
                print(f"{protocol}: {error!r}")
                continue
            if not np.array_equal(values, expected.thetao.values):
                yield f"{protocol}: thetao[:, 0] is {values[:, 0]}; expected an error"


run_reproduction(find_violations)

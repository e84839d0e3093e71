"""With dask, the engine truncates the strings of later files to the longest string of the first file, without an error.

Trigger: daily NetCDF-4 files with the same structure have a string variable, and a later file has a longer string than the first.
Expected: the values of `xarray.open_mfdataset` and `read_dataset`, or `ValueError`. CONTROL=1 puts the longest string in the
first file.
"""

import cep
import pandas as pd
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

TEXTS = [["calm", "fog"], ["thunderstorm", "rain"], ["hurricane-force", "hail"]][:: -1 if IS_CONTROL else 1]


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        for index, texts in enumerate(TEXTS):
            times = pd.date_range(f"2000-01-0{index + 1}", periods=2, freq="12h")
            xr.Dataset({"weather": ("time", texts)}, {"time": times}).to_netcdf(directory / f"day-{index}.nc")
        url = f"cep://{cluster.create_version(directory)}/day-*.nc"
        expected = xr.open_mfdataset(sorted(directory.glob("*.nc"))).weather.values.tolist()
        assert expected == [text for texts in TEXTS for text in texts]
        output, saved_path = cluster.create_directory() / "output.bin", cluster.create_directory() / "reader.json.gz"
        cep.download_dataset(url, output=output)
        cep.DatasetReader(url).save(saved_path)
        openers = {
            "read_dataset": lambda: cep.read_dataset(url),
            "the engine with chunks={}": lambda: xr.open_dataset(url, engine="cep", chunks={}),
            "a saved reader with chunks={}": lambda: xr.open_dataset(cep.DatasetReader.load(saved_path), engine="cep", chunks={}),
            "open_output with chunk(time=2)": lambda: cep.open_output(output).chunk(time=2),
        }
        for name, open_dataset in openers.items():
            try:
                actual = open_dataset().compute().weather.values.tolist()
            except ValueError:
                continue
            if actual != expected:
                yield f"{name} returns {actual}; expected {expected}"


run_reproduction(find_violations)

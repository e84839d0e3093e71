"""Measures how long a dataset of many files takes to open, save and load. See README.md."""

import argparse
import pickle
import subprocess
import sys
import tempfile
import time
import uuid
import warnings
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import xarray as xr
from local_cluster import start_cluster

import cep

_Value = TypeVar("_Value")

# The arguments of `to_netcdf`, the number of data variables, and whether each file has its own
# epoch and packing, as xarray and the ERA5 archive write them.
SERIES: dict[str, tuple[dict[str, Any], int, bool]] = {
    "netcdf4": ({"engine": "netcdf4"}, 4, False),
    "netcdf4-own-units": ({"engine": "netcdf4"}, 4, True),
    "netcdf4-30-variables": ({"engine": "netcdf4"}, 30, False),
    "h5netcdf": ({"engine": "h5netcdf"}, 4, False),
    "netcdf3": ({"format": "NETCDF3_64BIT"}, 4, False),
}

LOAD_PROGRAM = """
import sys, time, xarray, cep.dataset
start = time.monotonic()
reader = cep.DatasetReader.load(sys.argv[1], config=sys.argv[2])
loaded = time.monotonic()
reader.read("v0", isel={"time": -1})
print(f"load {loaded - start:.3f} s, first read {time.monotonic() - loaded:.3f} s")
"""


def write_day(directory: Path, series: str, day: int) -> None:
    """The files differ in their global attributes, and in the sizes of their chunks."""
    options, variable_count, has_own_units = SERIES[series]
    generator, offset = np.random.default_rng(day), day if has_own_units else 0
    units = {"units": f"days since {np.datetime64('2000-01-01') + offset}", "bounds": "time_bnds"}
    dataset = xr.Dataset(
        {"time_bnds": (("time", "bnds"), [[day - offset, day - offset + 1.0]])},
        {
            "time": ("time", [day - offset + 0.5], units | {"calendar": "standard", "axis": "T"}),
            "depth": ("depth", np.arange(4.0), {"units": "m", "positive": "down"}),
            "lat": ("lat", np.linspace(-88, 88, 45), {"units": "degrees_north"}),
            "lon": ("lon", np.arange(0.0, 360, 4), {"units": "degrees_east"}),
        },
        {f"attribute_{i}": "text" * i + "." for i in range(20)}
        | {"tracking_id": str(uuid.uuid4()), "history": f"day {day} " * (1 + day % 7)},
    )
    for index in range(variable_count):
        values = generator.integers(0, generator.integers(2, 99), (1, 4, 45, 90)).astype("i2")
        scale = generator.random() if has_own_units else 0.5
        attributes = {"units": "K", "long_name": f"variable {index}", "cell_methods": "time: mean"}
        attributes |= {"standard_name": "air_temperature", "comment": "none"}
        dataset[f"v{index}"] = xr.Variable(
            ("time", "depth", "lat", "lon"),
            values,
            {**attributes, "scale_factor": scale, "_FillValue": np.int16(-1)},
            {"zlib": True, "complevel": 1} if "engine" in options else {},
        )
    dataset.to_netcdf(directory / f"day-{day:05}.nc", unlimited_dims=["time"], **options)


def measure_call(label: str, function: Callable[[], _Value]) -> _Value:
    start, cpu_start = time.monotonic(), time.process_time()
    result = function()
    seconds, cpu_seconds = time.monotonic() - start, time.process_time() - cpu_start
    print(f"  {label}: {seconds:.2f} s, {cpu_seconds:.2f} CPU s", flush=True)
    return result


def measure_patches(reader: cep.DatasetReader) -> None:
    """Reads 1,024 patches, one by one and in batches of 64, and as many points."""
    limits = [reader.sizes["time"], 45 - 16, 90 - 16]
    corners = np.random.default_rng(1).integers(limits, size=(1024, 3))
    patches = [{"time": t, "lat": slice(y, y + 16), "lon": slice(x, x + 16)} for t, y, x in corners]
    measure_call("1,024 patches", lambda: [reader.read("v1", isel=patch) for patch in patches])
    batches = [patches[start : start + 64] for start in range(0, len(patches), 64)]
    measure_call("in batches", lambda: [reader.read_batch("v2", isel=item) for item in batches])
    columns = zip(("time", "lat", "lon"), corners.T, strict=True)
    points = {name: xr.DataArray(values, dims="point") for name, values in columns}
    measure_call("1,024 points", lambda: reader.read("v3", isel=points))


def measure_series(directory: Path, series: str, file_count: int, compares: bool) -> None:
    source = directory / f"{series}-{file_count}"
    if not source.exists():
        source.mkdir()
        with ProcessPoolExecutor(8) as executor:
            list(executor.map(partial(write_day, source, series), range(file_count), chunksize=50))
    with tempfile.TemporaryDirectory() as name, start_cluster(Path(name, "cluster"), 1) as cluster:
        print(f"{series}, {file_count} files")
        url, path = f"cep://{cluster.publish_path(source)}/*.nc", Path(name, "reader.json.gz")
        reader = measure_call("open", lambda: cep.DatasetReader(url, config=cluster.config))
        open_lazily: Callable[..., xr.Dataset] = xr.open_dataset
        lazy = measure_call("dask arrays", lambda: open_lazily(reader, engine="cep", chunks={}))
        reader.save(path)
        print(f"  saved: {path.stat().st_size} bytes; pickled: {len(pickle.dumps(reader))} bytes")
        command = [sys.executable, "-c", LOAD_PROGRAM, str(path), str(cluster.config)]
        print("  new process:", subprocess.check_output(command, text=True).strip())
        point = {"depth": 0, "lat": 7, "lon": 9}
        values = measure_call("one point of each file", lambda: reader.read("v0", isel=point))
        measure_patches(reader)
        if compares:
            open_local = partial(
                xr.open_mfdataset, data_vars="minimal", coords="minimal", compat="override"
            )
            local = measure_call("local open_mfdataset", lambda: open_local(f"{source}/*.nc"))
            expected = measure_call("local point", lambda: local[["v0"]].isel(point).compute())
            xr.testing.assert_identical(values, expected)
            days = {"time": slice(3, None, 97)}
            xr.testing.assert_equal(lazy.isel(days), local.isel(days))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="keeps the files for later runs")
    parser.add_argument("--files", type=int, default=3650)
    parser.add_argument("--series", nargs="+", choices=list(SERIES), default=list(SERIES))
    parser.add_argument("--no-comparison", action="store_true", help="skip open_mfdataset")
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for series in arguments.series:
        measure_series(arguments.directory, series, arguments.files, not arguments.no_comparison)


if __name__ == "__main__":
    main()

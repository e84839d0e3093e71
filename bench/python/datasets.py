"""Measures the time, traffic and memory of the readers of datasets. See README.md."""

import argparse
import multiprocessing
import os
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from distributed import Client, LocalCluster
from local_cluster import start_cluster
from sample_data import write_netcdf, write_zarr

import cep

LEVEL_SHAPE = (500, 1000)
LEVEL_MB = 2
CHUNKS = (2, 125, 250)
PACKING = {"dtype": "i2", "scale_factor": 0.001, "_FillValue": -1}


def write_steps(dataset: xr.Dataset, path: Path) -> None:
    path.mkdir()
    for index in range(dataset.sizes["time"]):
        dataset.isel(time=[index]).to_netcdf(path / f"{index}.nc")


WRITERS: dict[str, Callable[[xr.Dataset, Path], None]] = {
    "netcdf3.nc": partial(write_netcdf, format="NETCDF3_64BIT", unlimited_dims=["time"]),
    "contiguous.nc": partial(write_netcdf, encoding={"v": {"_FillValue": 1e20}}),
    "packed.nc": partial(write_netcdf, encoding={"v": PACKING}),
    "chunked.nc": partial(write_netcdf, encoding={"v": {"chunksizes": CHUNKS}}),
    "zlib.nc": partial(
        write_netcdf, encoding={"v": {"zlib": True, "complevel": 1, "chunksizes": CHUNKS}}
    ),
    "chunks.zarr": partial(write_zarr, encoding={"v": {"chunks": CHUNKS}}),
    "shards.zarr": partial(
        write_zarr, encoding={"v": {"chunks": CHUNKS, "shards": (8, *LEVEL_SHAPE)}}
    ),
    "steps": write_steps,
}


def build_dataset(megabytes: int) -> xr.Dataset:
    shape = (megabytes // LEVEL_MB, *LEVEL_SHAPE)
    values = np.random.default_rng(1).random(shape, "f4").round(3)
    coordinates = {"time": np.arange(shape[0]), "lon": np.arange(shape[2]) * 360 / shape[2]}
    return xr.Dataset({"v": (("time", "lat", "lon"), values)}, coordinates)


def get_memory_bytes(field: str) -> int:
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith(field))


def count_transferred_bytes() -> int:
    """Returns the traffic of all clients of the filesystems in this process."""
    clients = {id(item.client): item.client for item in cep.CepFileSystem._cache.values()}
    statistics = [client.get_statistics() for client in clients.values()]
    return sum(item.direct_wire_bytes + item.scheduled_bytes for item in statistics)


def check_sum(values: xr.DataArray, expected_sum: float) -> None:
    """Weights each element by its position, with the tolerance of the packed format."""
    assert np.isclose(compute_sum(values), expected_sum, rtol=1e-6)


def compute_sum(values: xr.DataArray) -> float:
    weights = np.arange(1, values[0].size + 1, dtype=float)
    # Unlike `@`, `einsum` starts no BLAS threads, which would starve concurrent readers.
    sums = (np.einsum("i,i", level.ravel(), weights) for level in values.values)
    return sum(index * float(level_sum) for index, level_sum in enumerate(sums, 1))


def measure_read(url: str, expected_sum: float) -> str:
    warnings.simplefilter("ignore")
    # This loads the libraries, whose memory is not that of a read.
    cep.read_dataset(url.replace("*", "0"), isel={"time": 0, "lat": 0})
    memory_bytes, traffic_bytes = get_memory_bytes("VmRSS"), count_transferred_bytes()
    start = time.perf_counter()
    values = cep.read_dataset(url).v
    seconds = time.perf_counter() - start
    memory_ratio = (get_memory_bytes("VmHWM") - memory_bytes) / values.nbytes
    traffic_ratio = (count_transferred_bytes() - traffic_bytes) / values.nbytes
    check_sum(values, expected_sum)
    return f"{seconds:.2f} | {memory_ratio:.2f} | {traffic_ratio:.2f}"


def measure_download(url: str, expected_sum: float, output: Path) -> str:
    warnings.simplefilter("ignore")
    cep.read_dataset(url.replace("*", "0"), isel={"time": 0, "lat": 0})
    times = [time.perf_counter()]
    cep.download_dataset(url, output=output, overwrite=True)
    times.append(time.perf_counter())
    with cep.open_output(output) as dataset:
        times.append(time.perf_counter())
        values = dataset.v.load()
    times.append(time.perf_counter())
    check_sum(values, expected_sum)
    return " | ".join(f"{seconds:.2f}" for seconds in np.diff(times))


def run_in_new_process(function: Callable[..., str], *arguments: object) -> str:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(function, *arguments).result()


def measure_dask(url: str, expected_sum: float, byte_count: int) -> Iterator[str]:
    options: dict[str, Any] = {"n_workers": 4, "threads_per_worker": 2, "dashboard_address": None}
    with LocalCluster(host="127.0.0.1", **options) as workers, Client(workers) as client:  # type: ignore[no-untyped-call]
        start = time.perf_counter()
        with xr.open_dataset(url, engine="h5netcdf", chunks={}) as dataset:
            values = dataset.v.compute()
        yield f"{time.perf_counter() - start:.2f}"
        check_sum(values, expected_sum)
        counts = client.run(count_transferred_bytes)
        yield f"{sum(counts.values()) / byte_count:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=512, help="size of the variable")
    parser.add_argument("--formats", nargs="*", choices=WRITERS, default=list(WRITERS))
    readers = ["read", "download", "dask"]
    parser.add_argument("--readers", nargs="*", choices=readers, default=readers)
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    dataset = build_dataset(arguments.megabytes)
    expected_sum = compute_sum(dataset.v)
    print("read: s, peak memory / result, transferred / result")
    print("download: s to download, to open and to load; dask: s, transferred / file")
    for name in arguments.formats:
        with (
            tempfile.TemporaryDirectory() as directory,
            start_cluster(Path(directory, "cluster"), 1) as cluster,
        ):
            os.environ["CEP_CONFIG"] = str(cluster.config)
            path = Path(directory, "data", name)
            path.parent.mkdir()
            WRITERS[name](dataset, path)
            url = f"cep://{cluster.publish_path(path.parent)}/{name}" + "/*.nc" * (name == "steps")
            results = {}
            if "read" in arguments.readers:
                results["read"] = run_in_new_process(measure_read, url, expected_sum)
            if "download" in arguments.readers:
                output = Path(directory, "output")
                results["download"] = run_in_new_process(
                    measure_download, url, expected_sum, output
                )
            if "dask" in arguments.readers and name in ("chunked.nc", "zlib.nc"):
                results["dask"] = " | ".join(measure_dask(url, expected_sum, path.stat().st_size))
            for reader, cells in results.items():
                print(f"| {name} | {reader} | {cells} |", flush=True)


if __name__ == "__main__":
    main()

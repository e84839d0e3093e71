"""Counts the copies that a node sends to the Python readers of one host, which share an agent."""

import argparse
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import xarray as xr
from local_cluster import run_command, start_cluster

import cep
from datasets import build_dataset, check_sum, compute_sum

# A node reports its traffic with its heartbeats.
REPORT_DELAY_SECONDS = 3


def read_zarr(url: str) -> xr.Dataset:
    dataset: xr.Dataset = xr.open_zarr(url, chunks=None).load()
    return dataset


def check_read(read: Callable[[str], xr.Dataset], url: str, delay_s: float, total: float) -> None:
    time.sleep(delay_s)
    check_sum(read(url).v, total)


def count_sent_bytes() -> int:
    time.sleep(REPORT_DELAY_SECONDS)
    nodes = json.loads(run_command("status", "--json").stdout)["nodes"]
    return sum(node["load"]["sent_bytes"] for node in nodes)


def time_repeated_read(url: str, content: bytes) -> float:
    """Return the median seconds of a read of 4 KiB that this host has read before."""
    filesystem, durations = cep.CepFileSystem(), []
    for offset in [*range(0, 500 << 14, 1 << 14)] * 3:
        start = time.perf_counter()
        block = filesystem.cat_file(url, offset, offset + 4096)
        durations.append(time.perf_counter() - start)
        assert block == content[offset : offset + 4096]
    return statistics.median(durations[500:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=64, help="half as many are staggered")
    parser.add_argument("--megabytes", type=int, default=41)
    arguments = parser.parse_args()
    dataset, context = build_dataset(arguments.megabytes), multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory, "cluster"), 1) as cluster,
    ):
        os.environ.setdefault("CEP_AGENT", "start")
        os.environ.update(CEP_CONFIG=str(cluster.config), CEP_AGENT_IDLE_TIMEOUT="5s")
        dataset.to_zarr(zarr_path := Path(directory, "a.zarr"))
        dataset.to_netcdf(netcdf_path := Path(directory, "a.nc"))
        for path, read, reader_count, interval_s in (
            (zarr_path, read_zarr, arguments.readers, 0.0),
            (netcdf_path, cep.read_dataset, arguments.readers // 2, 0.5),
        ):
            url = f"cep://{cluster.publish_path(path)}" + ("" if path.is_dir() else "/a.nc")
            stored_bytes = sum(x.stat().st_size for x in (path, *path.rglob("*")) if x.is_file())
            initial_bytes, total = count_sent_bytes(), compute_sum(dataset.v)
            with ProcessPoolExecutor(reader_count, context) as pool:
                delays_s = [index * interval_s for index in range(reader_count)]
                for future in [pool.submit(check_read, read, url, x, total) for x in delays_s]:
                    future.result()
            copies = (count_sent_bytes() - initial_bytes) / stored_bytes
            print(
                f"{reader_count} readers of {path.name}, {interval_s} s apart: {copies:.3f} copies"
            )
        for mode in ("start", "off") * 3:
            os.environ["CEP_AGENT"] = mode
            with ProcessPoolExecutor(1, context) as pool:
                seconds = pool.submit(time_repeated_read, url, path.read_bytes()).result()
            print(f"repeated read of 4 KiB, CEP_AGENT={mode}: {seconds * 1e6:.0f} us")


if __name__ == "__main__":
    main()

"""Times reads through cep and through fsspec's HTTP filesystem on nginx. See README.md."""

import argparse
import logging
import os
import random
import statistics
import subprocess
import tempfile
import time
import warnings
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

import fsspec
import xarray as xr
from local_cluster import start_cluster
from sample_data import build_snapshot, encode_fields, write_netcdf, write_zarr

import cep
from nginx import start_nginx

VARIABLES = ["thetao", "so"]
BASIN = {"depth": slice(0, 205), "lat": slice(-30, 30), "lon": slice(280, 360)}
CHUNKS = (1, 5, 90, 90)
WRITERS: dict[str, Callable[[xr.Dataset, Path], None]] = {
    "netcdf3.nc": partial(write_netcdf, format="NETCDF3_64BIT", unlimited_dims=["time"]),
    "contiguous.nc": write_netcdf,
    "zlib.nc": partial(
        write_netcdf, encoding=encode_fields(zlib=True, complevel=1, chunksizes=CHUNKS)
    ),
    "chunks.zarr": partial(write_zarr, encoding=encode_fields(chunks=CHUNKS)),
    "shards.zarr": partial(
        write_zarr, encoding=encode_fields(chunks=(1, 5, 30, 30), shards=(1, 25, 360, 360))
    ),
}
RAW_FILE = "contiguous.nc"
# The size and the number of the reads in each test of latency. The Rust example has the same.
READ_SIZES = [(4096, 2000), (1 << 20, 200), (16 << 20, 20), (128 << 20, 4)]

Timings = dict[str, float]


def clear_filesystems() -> None:
    """Makes the next read start without connections or caches."""
    for protocol in ("cep", "http"):
        fsspec.get_filesystem_class(protocol).clear_instance_cache()


def time_xarray(url: str, expected: xr.Dataset, **open_options: object) -> Timings:
    start = time.perf_counter()
    if url.endswith(".zarr"):
        dataset = xr.open_zarr(url, chunks=None)
    else:
        file = fsspec.url_to_fs(url)[0].open(url, **open_options)
        dataset = xr.open_dataset(file, engine="scipy" if "netcdf3" in url else "h5netcdf")
    with dataset:
        opened = time.perf_counter()
        basin = dataset[VARIABLES].sel(BASIN).load()
        end = time.perf_counter()
    xr.testing.assert_equal(basin, expected)
    return {"open": opened - start, "slice": end - opened, "total": end - start}


def time_read_dataset(url: str, expected: xr.Dataset) -> Timings:
    start = time.perf_counter()
    with cep.DatasetReader(url) as reader:
        opened = time.perf_counter()
        basin = reader.read(VARIABLES, sel=BASIN)
        end = time.perf_counter()
    xr.testing.assert_equal(basin, expected)
    return {"open": opened - start, "slice": end - opened, "total": end - start}


def format_samples(seconds: list[float]) -> str:
    """Returns the median and the maximum in milliseconds."""
    return f"{statistics.median(seconds) * 1000:.1f} ({max(seconds) * 1000:.1f})"


def compare_format(name: str, roots: Mapping[str, str], path: Path, repeat_count: int) -> None:
    with xr.open_dataset(path, engine="zarr" if path.is_dir() else "netcdf4") as original:
        expected = original[VARIABLES].sel(BASIN).load()
    http_url, cep_url = f"{roots['HTTP']}/{name}", f"{roots['cep']}/{name}"
    readers: dict[str, Callable[[], Timings]] = {"HTTP": partial(time_xarray, http_url, expected)}
    if path.is_file():
        readers["HTTP, 64 KiB blocks"] = partial(
            time_xarray, http_url, expected, cache_type="blockcache", block_size=1 << 16
        )
    readers["cep://"] = partial(time_xarray, cep_url, expected)
    readers["read_dataset"] = partial(time_read_dataset, cep_url, expected)
    samples: dict[str, list[Timings]] = {reader: [] for reader in readers}
    for _ in range(repeat_count + 1):
        for reader, time_reader in readers.items():
            clear_filesystems()
            samples[reader].append(time_reader())
    for reader, (_warm_up, *timings) in samples.items():
        cells = [
            format_samples([timing[step] for timing in timings])
            for step in ("open", "slice", "total")
        ]
        print(f"| {name} | {reader} | {' | '.join(cells)} |", flush=True)
    wire_bytes = cep.CepFileSystem().client.get_statistics().direct_wire_bytes
    ratio = wire_bytes / sum(expected[variable].nbytes for variable in VARIABLES)
    print(f"| {name} | read_dataset, bytes moved / selected | | | {ratio:.2f} |", flush=True)


def compare_latency(roots: Mapping[str, str], content: bytes) -> None:
    generator = random.Random(1)
    for size, count in READ_SIZES:
        for reader, root in roots.items():
            filesystem, path = fsspec.url_to_fs(f"{root}/{RAW_FILE}")
            durations = []
            for _ in range(count + 1):
                offset, start = generator.randrange(len(content) - size), time.perf_counter()
                result = filesystem.cat_file(path, offset, offset + size)
                durations.append(time.perf_counter() - start)
                assert result == content[offset : offset + size]
            _warm_up, *durations = durations
            median, tail = statistics.median(durations), sorted(durations)[count * 99 // 100]
            print(f"| {size} | {reader} | {median * 1000:.3f} | {tail * 1000:.3f} |", flush=True)


def write_samples(directory: Path) -> None:
    snapshot = build_snapshot(50, 0.5).drop_vars(["label", "flag"]).round(3)
    directory.mkdir(parents=True)
    for name, write in WRITERS.items():
        write(snapshot, directory / name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="directory of the samples; written if absent")
    parser.add_argument("--formats", nargs="*", choices=WRITERS, default=list(WRITERS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rust-example", type=Path, help="the built example `time_reads`")
    arguments = parser.parse_args()
    data = arguments.data.absolute()
    if not data.exists():
        write_samples(data)
    warnings.simplefilter("ignore")
    # aiohttp logs each session that fsspec leaves open.
    logging.getLogger("asyncio").disabled = True
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory, "cluster"), 1) as cluster,
        start_nginx(data, Path(directory, "nginx")) as http_root,
    ):
        os.environ["CEP_CONFIG"] = str(cluster.config)
        version = cluster.publish_path(data)
        roots = {"HTTP": http_root, "cep": f"cep://{version}"}
        print("| Bytes | Reader | Median ms | p99 ms |\n|---|---|---|---|")
        compare_latency(roots, (data / RAW_FILE).read_bytes())
        if arguments.rust_example:
            command = [arguments.rust_example, cluster.config, version, RAW_FILE, data / RAW_FILE]
            subprocess.run(command, check=True)
        print("\n| File | Reader | Open ms | Slice ms | Total ms |\n|---|---|---|---|---|")
        for name in arguments.formats:
            compare_format(name, roots, data / name, arguments.repeats)


if __name__ == "__main__":
    main()

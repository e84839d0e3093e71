"""Counts the copies of a hot region that its two holders send to each kind of reader."""

import argparse
import json
import multiprocessing
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from threading import Barrier

import xarray
from local_cluster import LocalCluster, run_command, start_cluster

import cep
from datasets import WRITERS, build_dataset, compute_sum

HOLDERS = ("node-0", "node-1")
# A node reports its traffic four times per second.
REPORT_DELAY_SECONDS = 1
WINDOW_BYTES = 256 << 10


def read_with_xarray(config: Path, version: str, _source: Path) -> float:
    url, options = f"cep://{version}/a.zarr", {"config": str(config)}
    return compute_sum(xarray.open_zarr(url, storage_options=options, chunks=None).v.load())


def read_dataset(config: Path, version: str, _source: Path) -> float:
    return compute_sum(cep.read_dataset(f"{version}/a.nc", config=config).v)


def read_windows(config: Path, version: str, source: Path) -> None:
    filesystem = cep.CepFileSystem(config, skip_instance_cache=True)
    with (source / "a.nc").open("rb") as original:
        for start in range(0, (source / "a.nc").stat().st_size, WINDOW_BYTES):
            window = filesystem.cat_file(f"{version}/a.nc", start, start + WINDOW_BYTES)
            assert window == original.read(WINDOW_BYTES)


def download_file(config: Path, version: str, source: Path, *options: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory, "output")
        command = ("get", version, "a.nc", "--output", output, "--config", config, "--linger", 0)
        run_command(*command, *options)
        subprocess.run(["cmp", output, source / "a.nc"], check=True)


def download_without_relay(config: Path, version: str, source: Path) -> None:
    download_file(config, version, source, "--no-relay")


Reader = Callable[[Path, str, Path], float | None]

# The reader, the readers of one wave, the seconds between their starts, and the number of waves.
ROWS: dict[str, tuple[Reader, int, float, int]] = {
    "get": (download_file, 32, 0, 1),
    "dataset": (read_dataset, 32, 0, 1),
    "xarray": (read_with_xarray, 32, 0, 1),
    "late": (read_dataset, 8, 5, 1),
    "windows": (read_windows, 16, 1, 1),
    "waves": (download_file, 8, 0, 4),
    "no-relay": (download_without_relay, 8, 0, 3),
    "single": (download_file, 1, 0, 5),
}


def time_reader(
    reader: Reader, barrier: Barrier, delay: float, task: tuple[Path, str, Path]
) -> tuple[float, float | None]:
    barrier.wait(300)
    time.sleep(delay)
    start = time.perf_counter()
    result = reader(*task)
    return time.perf_counter() - start, result


def count_sent_bytes(cluster: LocalCluster) -> tuple[int, int]:
    """Returns the bytes that the holders and the other nodes have sent."""
    time.sleep(REPORT_DELAY_SECONDS)
    nodes = json.loads(run_command("status", "--json", "--config", cluster.config).stdout)["nodes"]
    holder_bytes = sum(node["load"]["sent_bytes"] for node in nodes if node["name"] in HOLDERS)
    return holder_bytes, sum(node["load"]["sent_bytes"] for node in nodes) - holder_bytes


def count_cached_bytes(cluster: LocalCluster) -> int:
    return sum(path.stat().st_size for path in cluster.directory.glob("node-*/cache/*/*/*"))


def run_row(arguments: argparse.Namespace, row: str, source: Path, expected_sum: float) -> None:
    reader, reader_count, interval, wave_count = ROWS[row]
    options = ["--upload-limit", arguments.upload_limit] if arguments.upload_limit != "0" else []
    context, region_bytes = multiprocessing.get_context("spawn"), (source / "a.nc").stat().st_size
    if reader is read_with_xarray:
        region_bytes = sum(path.stat().st_size for path in source.glob("a.zarr/**/*"))
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), arguments.nodes, options) as cluster,
        context.Manager() as manager,
        ProcessPoolExecutor(reader_count, context) as pool,
    ):
        version, previous = cluster.publish_path(source, [0, 1]), (0, 0)
        for wave in range(wave_count + arguments.extra_waves):
            if wave >= wave_count and arguments.restart:
                for node in range(arguments.nodes):
                    cluster.send_signal(f"node-{node}", signal.SIGKILL)
                time.sleep(REPORT_DELAY_SECONDS)
                run_command("cluster", "up", directory, *options)
                previous = (0, 0)
            time.sleep(arguments.pause if wave else 0)
            barrier, task = manager.Barrier(reader_count), (cluster.config, version, source)
            futures = [
                pool.submit(time_reader, reader, barrier, index * interval, task)
                for index in range(reader_count)
            ]
            durations, sums = zip(*(future.result() for future in futures), strict=True)
            assert set(sums) <= {None, expected_sum}
            seconds = max(index * interval + duration for index, duration in enumerate(durations))
            current = count_sent_bytes(cluster)
            holders, others = (
                (a - b) / region_bytes for a, b in zip(current, previous, strict=True)
            )
            previous = current
            print(
                f"{row} {wave} {seconds:.2f} {max(durations):.2f} "
                f"{reader_count * region_bytes / seconds / 1e6:.0f} {holders:.2f} {others:.2f} "
                f"{count_cached_bytes(cluster) / region_bytes:.2f}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--megabytes", type=int, default=104)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--upload-limit", default="50MB", help="the rate of each node, or 0")
    parser.add_argument("--cache-size")
    parser.add_argument("--cache-memory")
    parser.add_argument("--extra-waves", type=int, default=0, help="repetitions of each row")
    parser.add_argument("--pause", type=float, default=0, help="seconds between two waves")
    parser.add_argument("--restart", action="store_true", help="kill all nodes before each of them")
    arguments = parser.parse_args()
    settings = {"CEP_CACHE_SIZE": arguments.cache_size, "CEP_CACHE_MEMORY": arguments.cache_memory}
    os.environ.update({name: value for name, value in settings.items() if value})
    dataset = build_dataset(arguments.megabytes)
    with tempfile.TemporaryDirectory() as directory:
        dataset.to_netcdf(Path(directory, "a.nc"))
        WRITERS["chunks.zarr"](dataset, Path(directory, "a.zarr"))
        print("row, wave, s, slowest reader, MB/s, copies from holders, from others, and cached")
        for row in arguments.rows:
            run_row(arguments, row, Path(directory), compute_sum(dataset.v))


if __name__ == "__main__":
    main()

"""Times `NAME@latest` and `publish --appendable`, each beside the same call without it."""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import netCDF4
import numpy as np
import xarray as xr
from local_cluster import LocalCluster, start_cluster

import cep

BINARY = Path(os.environ.get("CEP_BINARY", "target/release/cep")).resolve()
STEP_SHAPE = (1, 1000, 1250)  # 5 MB of float32
APPENDABLE = ("--appendable", "--append-dim", "time")


def run_cep(cluster: LocalCluster, *arguments: object) -> bytes:
    command = [str(it) for it in (BINARY, "--config", cluster.config, *arguments)]
    return subprocess.run(command, check=True, capture_output=True).stdout


def time_call(function: Callable[[], object]) -> float:
    start = time.perf_counter()
    function()
    return (time.perf_counter() - start) * 1e3


def print_times(label: str, times_ms: dict[str, list[float]]) -> None:
    cells = (
        f"{name} {statistics.median(it):.4g} ({min(it):.4g} to {max(it):.4g})"
        for name, it in times_ms.items()
    )
    print(f"{label}, ms: {'; '.join(cells)}", flush=True)


def measure_latest(cluster: LocalCluster, version_count: int) -> None:
    name = f"of-{version_count}"
    for index in range(version_count):
        content = os.urandom(1000)
        source = cluster.write_files({"a": content})
        cluster.client.publish(version := f"{name}@{index}", source, cluster.get_node_directory(0))
        cluster.client.seal(version)
    filesystem = cep.CepFileSystem(cluster.config)

    def read_with_command(version: str) -> None:
        assert run_cep(cluster, "get", version, "a", "--output", "-") == content

    def read_with_fsspec(version: str) -> None:
        with filesystem.open(f"{version}/a") as file:
            assert file.read() == content

    for label, read in (("cep get", read_with_command), ("fsspec", read_with_fsspec)):
        times_ms: dict[str, list[float]] = {version: [], f"{name}@latest": []}
        for key in [*times_ms] * 50:
            times_ms[key].append(time_call(partial(read, key)))
        print_times(f"{label} of 1 kB", times_ms)


def generate_steps(seed: int, step_count: int) -> xr.Dataset:
    values = np.random.default_rng(seed).random((step_count, *STEP_SHAPE[1:]), "f4")
    return xr.Dataset({"v": (("time", "y", "x"), values)})


def write_samples(directory: Path, step_count: int) -> Iterator[Path]:
    """The last chunks of the Zarr store are partial along `time`, so `--appendable` copies them."""
    dataset = generate_steps(0, step_count)
    path = directory / f"{step_count}.nc"
    dataset.to_netcdf(path, format="NETCDF3_64BIT", unlimited_dims=["time"])
    yield path
    path = directory / f"{step_count}.zarr"
    dataset.to_zarr(path, encoding={"v": {"chunks": (4, 125, 125)}}, consolidated=False)
    yield path


def time_publication(cluster: LocalCluster, path: Path, *options: str) -> tuple[str, float]:
    version, node = cluster.create_version_name(), cluster.get_node_directory(0)
    publish = partial(run_cep, cluster, "publish", version, path, "--node", node, *options)
    return version, time_call(publish) + time_call(partial(run_cep, cluster, "seal", version))


def measure_appendable(cluster: LocalCluster, path: Path) -> None:
    times_ms: dict[str, list[float]] = {"plain": [], "appendable": []}
    for key in [*times_ms] * 3:
        version, time_ms = time_publication(cluster, path, *APPENDABLE * (key == "appendable"))
        times_ms[key].append(time_ms)
        run_cep(cluster, "rm", version, "--delete-pinned-copies")
    print_times(f"publish and seal {path.name}", times_ms)


def measure_growing_file(cluster: LocalCluster, path: Path, step_count: int) -> None:
    """Append a step and publish it, and keep every version. Then read the first version."""
    generate_steps(0, 1).to_netcdf(path, format="NETCDF3_64BIT", unlimited_dims=["time"])
    content, (first_version, time_ms) = (
        path.read_bytes(),
        time_publication(cluster, path, *APPENDABLE),
    )
    times_ms = [time_ms]
    for step in range(1, step_count):
        with netCDF4.Dataset(path, "a") as dataset:
            dataset["v"][step] = generate_steps(step, 1).v[0]
        times_ms.append(time_publication(cluster, path, *APPENDABLE)[1])
    start = time.perf_counter()
    assert run_cep(cluster, "get", first_version, path.name, "--output", "-") == content
    read_ms = (time.perf_counter() - start) * 1e3
    steps = {"first 5 steps": times_ms[:5], "last 5": times_ms[-5:], "then a read": [read_ms]}
    print_times(f"{step_count} steps in one file", steps)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=1000)
    parser.add_argument("--steps", type=int, default=101, help="of 5 MB, in the large samples")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory, "cluster"), 1) as cluster,
    ):
        for version_count in (1, arguments.versions):
            measure_latest(cluster, version_count)
        for step_count in (1, arguments.steps):
            for path in write_samples(Path(directory), step_count):
                measure_appendable(cluster, path)
        measure_growing_file(cluster, Path(directory, "growing.nc"), arguments.steps)


if __name__ == "__main__":
    main()

"""Times `cep mount` and `cep gateway` beside nginx and `cep get`, on loopback.

Each run has a new mount or gateway, with an empty cache. The source is in the page cache.
`ncks` must use a NetCDF library with byte-range support, such as that of conda-forge.
The bytes of the controls are those of the loopback interface, so nothing else should use it.

    export PYTHONPATH=tests/faults:bench/datapath
    python bench/file_tree/run.py
"""

import argparse
import contextlib
import filecmp
import os
import statistics
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

import netCDF4
import numpy as np
from harness.file_tree import (
    MIB,
    count_sent_bytes,
    create_content,
    start_mount,
    start_server,
    write_files,
)
from harness.local_cluster import BINARY, Cluster, start_cluster

from measure import Command, Sample, measure_time, run_command, run_concurrently
from nginx import CERTIFICATE_FILE, start_nginx

DAY_COUNT = 16
LARGE_BYTES = 4096 * MIB
SMALL_FILE_COUNT = 20_000
HOT_BYTES = 128 * MIB
HOT_RATE = 20_000_000
SHAPE = {"time": 1, "lev": 30, "lat": 360, "lon": 720}


@dataclass
class Endpoint:
    """The location of the files, and the process that serves them on the reader's host."""

    root: str
    process_id: int | None = None


Interface = Callable[[], AbstractContextManager[Endpoint]]


def write_days(directory: Path, format_name: str) -> None:
    directory.mkdir()
    generator = np.random.default_rng(1)
    options = {"zlib": True, "complevel": 1, "chunksizes": (1, 1, 360, 720)}
    with netCDF4.Dataset(directory / "0.nc", "w", format=format_name) as dataset:
        for name, length in SHAPE.items():
            dataset.createDimension(name, None if name == "time" else length)
        for name in ("thetao", "so"):
            variable = dataset.createVariable(
                name, "f4", tuple(SHAPE), **(options if format_name == "NETCDF4" else {})
            )
            variable[:] = generator.integers(0, 4096, tuple(SHAPE.values())) / 128
    for day in range(1, DAY_COUNT):
        os.link(directory / "0.nc", directory / f"{day}.nc")


def count_loopback_bytes() -> int:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    return int(line.split()[1])


class Benchmark:
    def __init__(self, cluster: Cluster, source: Path, repeat_count: int) -> None:
        self.cluster, self.source, self.repeat_count = cluster, source, repeat_count
        self.version = cluster.create_version(source)

    @contextlib.contextmanager
    def start_mount(self, *options: str) -> Iterator[Endpoint]:
        mountpoint = self.cluster.create_directory()
        with start_server(self.cluster.config, "mount", mountpoint, *options) as server:
            yield Endpoint(f"{mountpoint}/{self.version}", server.process.pid)

    @contextlib.contextmanager
    def start_gateway(self) -> Iterator[Endpoint]:
        with start_server(self.cluster.config, "gateway") as server:
            yield Endpoint(f"{server.info['url']}/{self.version}", server.process.pid)

    def compare_interfaces(
        self, case: str, interfaces: dict[str, Interface], run: Callable[[str], None]
    ) -> None:
        """Prints a row for each of `interfaces`, which take turns."""
        results: dict[str, list[tuple[Sample, int]]] = {name: [] for name in interfaces}
        for _ in range(self.repeat_count):
            for name, start_interface in interfaces.items():
                with start_interface() as endpoint:
                    process_ids = [endpoint.process_id] if endpoint.process_id else []
                    count_bytes = (
                        (lambda: count_sent_bytes(self.cluster, 0))
                        if process_ids
                        else count_loopback_bytes
                    )
                    initial_bytes = count_bytes()
                    with measure_time(process_ids) as sample:
                        run(endpoint.root)
                    results[name].append((sample, count_bytes() - initial_bytes))
        for name, runs in results.items():
            times = [sample.wall_s for sample, _ in runs]
            cpu_s = statistics.median(
                it.user_s + it.system_s + it.server_user_s + it.server_system_s for it, _ in runs
            )
            megabytes = statistics.median(byte_count for _, byte_count in runs) / 1e6
            wall = f"{statistics.median(times):.2f} ({min(times):.2f} to {max(times):.2f})"
            print(f"| {case} | {name} | {wall} | {cpu_s:.2f} | {megabytes:.1f} |", flush=True)

    def extract_levels(self, root: str, directory: str) -> None:
        suffix = "#mode=bytes" if root.startswith("http") else ""
        for day in range(DAY_COUNT):
            options = ["-O", "-h", "-3", "-v", "thetao", "-d", "lev,0"]
            run_command(
                [
                    "ncks",
                    *options,
                    f"{root}/{directory}/{day}.nc{suffix}",
                    self.cluster.directory / "level.nc",
                ]
            )
        expected = self.cluster.directory / f"{directory}.nc"
        if not expected.exists():
            os.rename(self.cluster.directory / "level.nc", expected)
        else:
            assert filecmp.cmp(self.cluster.directory / "level.nc", expected, shallow=False), root

    def build_large_command(self, root: str) -> Command:
        if root.startswith("http"):
            certificate = self.cluster.directory / "https" / CERTIFICATE_FILE
            return ["curl", "--fail", "--noproxy", "*", "--cacert", certificate, f"{root}/large"]
        if root == "cep get":
            return [BINARY, "get", self.version, "large", "--output", "-"]
        return ["dd", f"if={root}/large", "bs=1M"]


def time_hot_region() -> None:
    """32 mounts read one region. Limits per request stand in for links, which favors cep."""
    os.environ |= dict.fromkeys(["CEP_UPLOAD_LIMIT", "CEP_DOWNLOAD_LIMIT"], str(HOT_RATE))
    with start_cluster(node_count=2) as cluster, contextlib.ExitStack() as stack:
        version = cluster.create_version(
            write_files(cluster, {"a": create_content(HOT_BYTES) * 3}), (0, 1)
        )
        paths = [stack.enter_context(start_mount(cluster)) / version / "a" for _ in range(32)]
        options = ["bs=512k", "skip=100", f"count={HOT_BYTES >> 19}"]
        with measure_time() as sample:
            run_concurrently([["dd", f"if={path}", *options] for path in paths])
        copy_count = (count_sent_bytes(cluster, 0) + count_sent_bytes(cluster, 1)) / HOT_BYTES
    print(f"hot: {sample.wall_s * HOT_RATE / HOT_BYTES:.2f} x floor, {copy_count:.2f} copies")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=["ncks", "large", "small", "hot"])
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    # The idle threads of BLAS would dominate the CPU time of ncks.
    os.environ |= {"CEP_LOG": "error", "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    with start_cluster() as cluster, contextlib.ExitStack() as stack:
        source = write_files(cluster, {"empty": b""})
        if "ncks" in arguments.cases:
            write_days(source / "nc3", "NETCDF3_64BIT_OFFSET")
            write_days(source / "nc4", "NETCDF4")
        if "large" in arguments.cases:
            with open(source / "large", "wb") as file:
                file.writelines([create_content(64 * MIB)] * (LARGE_BYTES // (64 * MIB)))
        if "small" in arguments.cases:
            (source / "small").mkdir()
            for index in range(SMALL_FILE_COUNT):
                (source / f"small/{index}").write_bytes(create_content(5000, index))
        benchmark = Benchmark(cluster, source, arguments.repeats)
        http_url = stack.enter_context(start_nginx(source, cluster.directory / "http"))
        https_url = stack.enter_context(
            start_nginx(source, cluster.directory / "https", has_tls=True)
        )
        interfaces: dict[str, Interface] = {
            "mount": benchmark.start_mount,
            "mount --page-cache": lambda: benchmark.start_mount("--page-cache"),
            "gateway": benchmark.start_gateway,
        }

        def build_controls(roots: dict[str, str]) -> dict[str, Interface]:
            return {
                name: lambda root=root: contextlib.nullcontext(Endpoint(root))
                for name, root in roots.items()
            }

        print("| Case | Interface | Seconds: median (range) | Reader's CPU seconds | MB sent |")
        print("|---|---|---|---|---|")
        for directory in ["nc3", "nc4"] if "ncks" in arguments.cases else []:
            benchmark.compare_interfaces(
                f"ncks, {directory}",
                build_controls({"local disk": str(source), "nginx": http_url}) | interfaces,
                lambda root, directory=directory: benchmark.extract_levels(root, directory),
            )
        if "large" in arguments.cases:
            benchmark.compare_interfaces(
                "4 GiB in order",
                build_controls({"cep get": "cep get", "nginx with TLS": https_url}) | interfaces,
                lambda root: run_concurrently(
                    [benchmark.build_large_command(root)], is_piped=root == "cep get"
                ),
            )
        if "small" in arguments.cases:
            benchmark.compare_interfaces(
                f"tar of {SMALL_FILE_COUNT} files",
                build_controls({"local disk": str(source)}) | {"mount": benchmark.start_mount},
                lambda root: run_concurrently([["tar", "-c", "-C", root, "small"]], is_piped=True),
            )
    for _ in range(arguments.repeats * ("hot" in arguments.cases)):
        time_hot_region()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times 16 workers that read uncached slices of one file, beside one sequential read of it.

Prints one JSON line per repeat. Every output is compared with its source.
"""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from cases import RUN_BYTES, STRIDE_BYTES
from dataset import Runs, check_runs, generate_large_file
from measure import measure_time, run_command, time_commands
from programs import Cluster, start_cluster
from run import DEFAULT_BINARY

FILE_BYTES, SLICE_BYTES = 1 << 30, 64 << 20
SLICE_OFFSETS = range(0, FILE_BYTES, SLICE_BYTES)
CASES = {
    "dense_s": [Runs(offset, SLICE_BYTES, SLICE_BYTES, 1) for offset in SLICE_OFFSETS],
    "strided_s": [
        Runs(offset, RUN_BYTES, STRIDE_BYTES, SLICE_BYTES // STRIDE_BYTES)
        for offset in SLICE_OFFSETS
    ],
}
VERSION = "bench@cold"
NODE_START_S = 3


def drop_page_cache(directory: Path) -> None:
    os.sync()
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_requests(cluster: Cluster, source: Path, requests: list[Runs]) -> float:
    with TemporaryDirectory(dir=cluster.directory) as directory:
        outputs = [Path(directory, str(index)) for index in range(len(requests))]
        commands = [
            cluster.build_command("get", VERSION, "--range", runs.format_range(), "--output", path)
            for runs, path in zip(requests, outputs, strict=True)
        ]
        with measure_time() as sample, ThreadPoolExecutor(len(commands)) as executor:
            list(executor.map(run_command, commands))
        for runs, path in zip(requests, outputs, strict=True):
            check_runs(source, runs, path)
    return sample.wall_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk; for the file and its hashes")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with ExitStack() as stack:
        disk, memory = (
            Path(stack.enter_context(TemporaryDirectory(prefix="cep-", dir=parent)))
            for parent in (options.directory.resolve(), "/dev/shm")
        )
        cluster = stack.enter_context(start_cluster(options.binary.resolve(), memory / "cluster"))
        source, node_directory = disk / "large", disk / "node"
        command = cluster.build_command("node", "--data", node_directory, config_name="node.toml")
        node = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(node.kill)
        generate_large_file(source, FILE_BYTES)
        time.sleep(NODE_START_S)
        run_command(cluster.build_command("publish", VERSION, source, "--node", node_directory))
        run_command(cluster.build_command("seal", VERSION))
        for _ in range(options.repeats):
            drop_page_cache(disk)
            times = {"dd_s": time_commands(["dd", f"if={source}", "of=/dev/null", "bs=1M"]).wall_s}
            for name, requests in CASES.items():
                drop_page_cache(disk)
                times[name] = time_requests(cluster, source, requests)
            print(json.dumps({name: round(x, 2) for name, x in times.items()}), flush=True)


if __name__ == "__main__":
    main()

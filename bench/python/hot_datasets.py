"""Times processes that call `read_dataset` at once on a file that two of six nodes hold."""

import argparse
import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from threading import Barrier

from local_cluster import run_command, start_cluster

import cep
from datasets import build_dataset, check_sum, compute_sum

# A node reports its traffic with its heartbeats.
REPORT_DELAY_SECONDS = 3


def time_read(config: Path, url: str, expected_sum: float, barrier: Barrier) -> float:
    with cep.DatasetReader(url, config=config) as reader:
        barrier.wait(300)
        start = time.perf_counter()
        values = reader.read().v
    seconds = time.perf_counter() - start
    barrier.wait(300)
    check_sum(values, expected_sum)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=32)
    parser.add_argument("--megabytes", type=int, default=104)
    parser.add_argument("--upload-limit", default="50MB", help="the rate of each node")
    arguments = parser.parse_args()
    dataset, context = build_dataset(arguments.megabytes), multiprocessing.get_context("spawn")
    options = ["--upload-limit", arguments.upload_limit]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory, "cluster"), 6, options) as cluster,
        context.Manager() as manager,
        ProcessPoolExecutor(arguments.readers, context) as pool,
    ):
        dataset.to_netcdf(path := Path(directory, "a.nc"))
        url = f"{cluster.publish_path(path, [0, 1])}/a.nc"
        task = (cluster.config, url, compute_sum(dataset.v), manager.Barrier(arguments.readers))
        futures = [pool.submit(time_read, *task) for _ in range(arguments.readers)]
        seconds = max(future.result() for future in futures)
        time.sleep(REPORT_DELAY_SECONDS)
        status = json.loads(run_command("status", "--json", "--config", cluster.config).stdout)
        holders = [node for node in status["nodes"] if node["name"] in ("node-0", "node-1")]
        copies = sum(node["load"]["sent_bytes"] for node in holders) / dataset.v.nbytes
        print(f"last reader done after {seconds:.1f} s; the holders sent {copies:.2f} copies")


if __name__ == "__main__":
    main()

"""Many fsspec readers, each with its own credential, that read the same bytes at the same time."""

import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.synchronize import Barrier
from pathlib import Path

from local_cluster import run_command

import cep
from cep.client import Statistics

PROCESS_COUNT = 10

_barrier: Barrier


def run_readers(
    config: Path, url: str, original: Path, reader_count: int, read_bytes: int
) -> tuple[float, Statistics]:
    """Reads all of `url` in pieces of `read_bytes`, and compares them with the file `original`.

    Returns the seconds until the last reader has finished, and the sums of their statistics.
    """
    context = multiprocessing.get_context("spawn")
    arguments = (config, url, original, reader_count // PROCESS_COUNT, read_bytes)
    barrier = context.Barrier(reader_count)
    with ProcessPoolExecutor(PROCESS_COUNT, context, _set_barrier, (barrier,)) as pool:
        futures = [pool.submit(_run_threads, *arguments) for _ in range(PROCESS_COUNT)]
        durations, statistics = zip(
            *(row for future in futures for row in future.result()), strict=True
        )
    return max(durations), Statistics(*map(sum, zip(*statistics, strict=True)))


def _set_barrier(barrier: Barrier) -> None:
    global _barrier
    _barrier = barrier


def _run_threads(
    config: Path, url: str, original: Path, thread_count: int, read_bytes: int
) -> list[tuple[float, Statistics]]:
    expected = original.read_bytes()

    def read_file(_index: int) -> tuple[float, Statistics]:
        # The clients of one process share their connections unless their credentials differ.
        own_config = Path(tempfile.mkdtemp(dir=config.parent)) / "reader.toml"
        options = ["--role", "reader", "--name", "reader", "--output", own_config]
        run_command("credential", "issue", "--config", config, *options)
        filesystem = cep.CepFileSystem(own_config)
        with filesystem.open(url) as file:
            _barrier.wait(timeout=120)
            start = time.monotonic()
            for offset in range(0, len(expected), read_bytes):
                assert file.read(read_bytes) == expected[offset : offset + read_bytes]
        return time.monotonic() - start, filesystem.client.get_statistics()

    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(read_file, range(thread_count)))

"""Without a leader, reads with cached locations fail if their healthy holder is busy for a moment. Control: one read at a time."""

import multiprocessing
import os
import signal
from contextlib import nullcontext

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

READER_COUNT = 32


def find_violations():
    with start_cluster() as cluster:
        source, expected = cluster.create_directory() / "data.bin", os.urandom(16_000_000)
        source.write_bytes(expected)
        url, context = f"{cluster.create_version(source)}/data.bin", multiprocessing.get_context("fork")
        barrier, results = context.Barrier(READER_COUNT + 1), context.Queue()
        lock = context.Lock() if IS_CONTROL else nullcontext()

        def read_file():
            client = cep.Client()
            client.read(url, 0, 100)
            barrier.wait()
            barrier.wait()
            try:
                with lock:
                    results.put(None if all(client.read(url) == expected for _ in range(3)) else "wrong bytes")
            except cep.CepError as error:
                results.put(f"{error!r} with {client.get_statistics()}")

        for _ in range(READER_COUNT):
            context.Process(target=read_file, daemon=True).start()
        barrier.wait(60)
        cluster.send_signal("scheduler-0", signal.SIGKILL)
        barrier.wait(60)
        if errors := list(filter(None, [results.get(timeout=120) for _ in range(READER_COUNT)])):
            yield f"{len(errors)} of {READER_COUNT} readers failed, the first with {errors[0]}"


run_reproduction(find_violations)

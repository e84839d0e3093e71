"""Concurrent streams of one Python client fail with "Too many open files" at a hard limit of 1,024.

Trigger: plain use. 32 threads, as in dask on a 32-core host, each stream rows of a file that 140 nodes hold as columns.
Expected: every read returns its bytes, and the program can open its own files.
Failure: each scheduled request opens up to 64 connections of its own. Streams raise CepError, and `open` raises EMFILE.
CONTROL=1 uses 4 threads.
"""

import collections
import os
import resource
from concurrent.futures import ThreadPoolExecutor, wait

import cep
from harness.recorder import Cluster, enter_namespaces, generate_bytes
from harness.scale import add_holders, publish_columns
from harness.script import IS_CONTROL

HOLDER_COUNT, COLUMN_BYTES, READ_COUNT, THREAD_COUNT = 140, 1000, 64, 4 if IS_CONTROL else 32
ROW_BYTES, TIMEOUT_S = HOLDER_COUNT * COLUMN_BYTES, 90

enter_namespaces()
cluster, data = Cluster(), generate_bytes(400 * ROW_BYTES)
names = [f"holder-{index}" for index in range(HOLDER_COUNT)]
add_holders(cluster, names)
publish_columns(cluster, "data@v1", data, names, COLUMN_BYTES)
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
client = cep.Client(cluster.config)


def read_rows(index):
    start, end = index * ROW_BYTES, (index + 130) * ROW_BYTES
    try:
        is_correct = b"".join(client.stream("data@v1/a", [(start, end - start)])) == data[start:end]
        (cluster.directory / "result").write_text("done")
    except OSError as error:
        return repr(error)
    return "correct" if is_correct else "wrong bytes"


pool = ThreadPoolExecutor(THREAD_COUNT)
finished, _ = wait([pool.submit(read_rows, index) for index in range(READ_COUNT)], TIMEOUT_S)
outcomes = collections.Counter(future.result() for future in finished)
print(dict(outcomes), flush=True)
cluster.stop_processes()
os._exit(int(outcomes["correct"] < READ_COUNT))

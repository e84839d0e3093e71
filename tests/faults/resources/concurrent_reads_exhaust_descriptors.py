"""Concurrent reads of one Python client fail with "Too many open files" at the default limit of 1,024.

Trigger: plain use. 32 threads, as in dask on a 32-core host, each read rows of a file that 140 nodes hold as columns.
Expected: every read returns its bytes, and the program can open its own files.
Failure: each scheduled request opens up to 64 connections of its own. Reads raise CepError, and `open` raises EMFILE.
CONTROL=1 uses 4 threads.
"""

import collections
import resource
import sys
from concurrent.futures import ThreadPoolExecutor

import cep
from harness.recorder import Cluster, enter_namespaces, generate_bytes
from harness.scale import add_holders, publish_columns
from harness.script import IS_CONTROL

HOLDER_COUNT, COLUMN_BYTES, READ_COUNT, THREAD_COUNT = 140, 1000, 64, 4 if IS_CONTROL else 32
ROW_BYTES = HOLDER_COUNT * COLUMN_BYTES

enter_namespaces()
cluster, data = Cluster(), generate_bytes(400 * ROW_BYTES)
names = [f"holder-{index}" for index in range(HOLDER_COUNT)]
add_holders(cluster, names)
publish_columns(cluster, "data@v1", data, names, COLUMN_BYTES)
hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard_limit))
client = cep.Client(cluster.config)


def read_rows(index):
    start, end = index * ROW_BYTES, (index + 130) * ROW_BYTES
    try:
        is_correct = client.read("data@v1/a", start, end) == data[start:end]
        (cluster.directory / "result").write_text("done")
    except OSError as error:
        return repr(error)
    return "correct" if is_correct else "wrong bytes"


with ThreadPoolExecutor(THREAD_COUNT) as pool:
    outcomes = collections.Counter(pool.map(read_rows, range(READ_COUNT)))
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
print(dict(outcomes))
sys.exit(int(outcomes["correct"] < READ_COUNT))

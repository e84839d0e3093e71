"""A long-lived Python client raises RetryError for a dead holder, if it has seen an earlier outage of that holder.

Trigger: the only holder is killed during a read, returns for one read, and is killed again before a third.
Expected: UnavailableError within 30 s of each crash.
CONTROL=1 leaves out the first crash.
"""

import subprocess
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.script import IS_CONTROL, PYTHON

READER = """
import sys, cep
client = cep.Client(sys.argv[1])
for _ in sys.stdin:
    try:
        print(len(client.read("data@1/a", 0, 1000)), flush=True)
    except OSError as error:
        print(type(error).__name__, flush=True)
"""


def run_read() -> str:
    started_at = time.monotonic()
    print(file=reader.stdin, flush=True)
    result = reader.stdout.readline().strip()
    duration_s = time.monotonic() - started_at
    print(f"{result} after {duration_s:.1f} s")
    return result if duration_s <= 29 else "late"


def read_after_crash() -> str:
    cluster.kill_server("holder")
    time.sleep(1)
    return run_read()


enter_namespaces()
cluster = Cluster()
cluster.add_holder("holder")
cluster.publish_parts("data@1", generate_bytes(MIB), [("holder", 0, MIB)])
reader = subprocess.Popen([PYTHON, "-c", READER, cluster.config], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert run_read() == "1000"
results = []
if not IS_CONTROL:
    results.append(read_after_crash())
    cluster.start_server("holder")
    time.sleep(10)
    assert run_read() == "1000", "the holder has not returned"
results.append(read_after_crash())
sys.exit(int(set(results) != {"UnavailableError"}))

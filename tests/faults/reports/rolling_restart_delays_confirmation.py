"""Faults of single replicas turn the loss of a paused holder into `RetryError`.

Trigger: the only holder is paused under a Python read. The schedulers are then restarted one at a time.
Expected: `UnavailableError` within 30 s.
Failure: `RetryError` after about 22 s; a replica without any heartbeat of the holder confirms only after 60 s.
CONTROL=1 leaves the schedulers alone.
"""

import signal
import subprocess
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.reports import sleep_until
from harness.script import IS_CONTROL, PYTHON

READER = """
import cep, sys, time
client, started_at = cep.Client(sys.argv[1]), time.monotonic()
print(flush=True)
try:
    client.read("data@v1/a", 0, 1 << 20)
except cep.CepError as error:
    print(type(error).__name__, round(time.monotonic() - started_at, 1))
"""

enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
time.sleep(2)
cluster.processes["holder"].send_signal(signal.SIGSTOP)
reader = subprocess.Popen([PYTHON, "-c", READER, cluster.config], stdout=subprocess.PIPE, text=True)
reader.stdout.readline()
started_at = time.monotonic()
for index, name in enumerate([] if IS_CONTROL else cluster.schedulers):
    sleep_until(started_at + 2 + 4 * index)
    cluster.kill_server(name)
    cluster.start_server(name)
error_name, duration_s = reader.communicate(timeout=120)[0].split()
print(f"{error_name} after {duration_s} s")
sys.exit(int(error_name != "UnavailableError" or float(duration_s) > 30))

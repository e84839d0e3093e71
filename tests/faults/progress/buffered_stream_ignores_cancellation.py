"""A cancelled stream keeps running, and exits with 0, if its window has all remaining bytes.

Trigger: `cep cancel` of a stream of 32 MiB whose consumer is blocked.
Expected: the worker exits with 1.
Failure: it keeps running. Once the consumer reads, it exits with 0, while `cep requests` shows `cancelled`.
CONTROL=1 has a window of 4 MiB.
"""

import json
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_until
from harness.reports import list_events, start_stream, wait_for_acknowledgements
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(1), generate_bytes(32 * MIB)
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
run = start_stream(cluster, "data@v1", data, *(["--window=4MiB"] if IS_CONTROL else []))
wait_for_acknowledgements([run])
wait_until(lambda: run.get_maximum("received_bytes") >= (MIB if IS_CONTROL else len(data)), "full window")
time.sleep(1)
cluster.run_command("cancel", list_events(run, "acknowledged")[0]["request_id"])
time.sleep(15)
status = run.process.poll()
byte_count = len(run.process.stdout.read())
state = json.loads(cluster.run_command("requests", "--json").stdout)[0]["state"]
print(f"status after 15 s: {status}; at the end: {run.process.wait()}, {byte_count} bytes, listed as {state}")
sys.exit(int(status != 1))

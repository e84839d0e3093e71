"""After one late ping reply, a later crash of that holder is never confirmed.

Trigger: the only holder is paused for 15 s, serves normally for 30 s, and is then cut off from the worker.
It is killed 30 s later.
Expected: an unconfirmed report within 30 s of the partition, and status 3 within 30 s of the crash.
CONTROL=1 leaves out the pause.
"""

import signal
import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, holder_host, worker_host, data = Cluster(), Host(), Host(), generate_bytes(16 * MIB)
cluster.add_holder("holder", prefix=holder_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
run = cluster.start_get("data@v1", "output", data, "--download-limit=200kB", "--stall-timeout=90s", prefix=worker_host.prefix)
wait_until(lambda: run.get_maximum("received_bytes"), "progress")
if not IS_CONTROL:
    cluster.processes["holder"].send_signal(signal.SIGSTOP)
    time.sleep(15)
    cluster.processes["holder"].send_signal(signal.SIGCONT)
received_bytes = run.get_maximum("received_bytes")
time.sleep(30)
assert run.get_maximum("received_bytes") > received_bytes + MIB and not run.get_summary(), "the transfer is not running"
origin = time.monotonic()
worker_host.partition_from(holder_host)
wait_for_runs([run], 30)
is_suspected = bool(run.list_reports()) and not run.get_summary() and not any(x.get("confirmed") for x in run.events)
cluster.kill_server("holder")
wait_for_runs([run], 30)
print(describe_run(run, origin), run.get_summary().get("error"))
sys.exit(int(not is_suspected or run.get_summary().get("state") != "unavailable"))

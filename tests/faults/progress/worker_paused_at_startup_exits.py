"""A worker that is paused while it connects exits with 4 when it continues, and blames healthy schedulers.

Trigger: the worker is stopped for 25 s while it waits for its first connection, which the script delays by 0.5 s.
Expected: it completes; the schedulers are reachable, and its own pause is no time without a leader.
Failure: "no answer from a scheduler leader within 20s ()", immediately after the pause.
CONTROL=1 stops it for 5 s.
"""

import signal
import sys
import time

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, worker_host = Cluster(), generate_bytes(4 * MIB), Host()
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
drop_packets(worker_host.prefix, "meta l4proto tcp")
run = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
time.sleep(0.5)
run.process.send_signal(signal.SIGSTOP)
restore_packets(worker_host.prefix)
time.sleep(5 if IS_CONTROL else 25)
run.process.send_signal(signal.SIGCONT)
wait_for_runs([run], 30)
print(describe_run(run, run.started_at), run.get_summary().get("error") or "")
sys.exit(int(not run.verify_output()))

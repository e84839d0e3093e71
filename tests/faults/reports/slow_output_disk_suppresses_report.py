"""A running worker whose output disk is slow does not report a lost holder.

Trigger: one of two holders is paused. While the other's bytes arrive, every 80th write to the output takes 1.5 s
(strace delays the system call, as a busy file server would).
Expected: a report within 30 s.
Failure: none while bytes arrive: writes block the event loop, which counts as a pause and resets the failed probes.
CONTROL=1 delays the same writes by 1 ms.
"""

import signal
import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes
from harness.reports import describe_run, wait_for_acknowledgements
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, worker_host = Cluster(), generate_bytes(64 * MIB), Host()
cluster.add_holder("healthy")
cluster.add_holder("lost")
cluster.publish_parts("data@v1", data, [("healthy", 0, 60 * MIB), ("lost", 60 * MIB, len(data))])
worker_host.limit_download("2mbit")
time.sleep(2)
cluster.processes["lost"].send_signal(signal.SIGSTOP)
injection = f"inject=pwrite64,pwritev:delay_enter={1000 if IS_CONTROL else 1_500_000}:when=80+80"
strace = ["strace", "-f", "-o", "/dev/null", "-e", "trace=pwrite64,pwritev", "-e", injection]
run = cluster.start_get("data@v1", "output", data, prefix=[*worker_host.prefix, *strace])
wait_for_acknowledgements([run])
started_at = time.monotonic()
while not run.list_reports() and time.monotonic() < started_at + 120:
    time.sleep(0.1)
print(f"after {time.monotonic() - started_at:.1f} s: {describe_run(run, started_at)}")
sys.exit(int(time.monotonic() > started_at + 30))

"""The assignments of a holder with a slow link must not keep a receiver from an idle holder.

Trigger: a download needs 48 MiB from each of two holders. The first one's link has 100 kbit/s, and the second is down for the
first 3 s. CONTROL=1 leaves that limit out. Expected: the second holder's bytes arrive within 14 s; the host's link needs 4 s.
"""

import time

from harness.fleet import Fleet
from harness.recorder import MIB, Host, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict

PART_BYTES, TIMEOUT_S = 48 * MIB, 14

fleet = Fleet(2, PART_BYTES)
cluster, slow_host = fleet.cluster, Host()
cluster.kill_server("holder-0")
cluster.commands["holder-0"][:0] = slow_host.prefix
cluster.start_server("holder-0")
time.sleep(3)
host = fleet.add_host("100mbit", has_agent=False)
if not IS_CONTROL:
    slow_host.limit_upload("100kbit")
cluster.kill_server("holder-1")
run = fleet.start_task(host, 0, 2 * PART_BYTES)
time.sleep(3)
cluster.start_server("holder-1")
start_time = time.monotonic()
while run.get_maximum("received_bytes") < PART_BYTES and time.monotonic() < start_time + TIMEOUT_S:
    wait_for_runs([run], 0.2)

received_bytes = run.get_maximum("received_bytes")
print(f"{received_bytes} bytes after {time.monotonic() - start_time:.0f} s")
exit_with_verdict(received_bytes < PART_BYTES, f"{received_bytes} of {PART_BYTES} healthy bytes have arrived after {TIMEOUT_S} s")

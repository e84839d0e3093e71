"""A worker whose registration is slow exits with 4 after a short silence of the leader.

Trigger: the selection takes about 35 s to reach the scheduler, which pauses for 7 s after 19 s. CONTROL=1 omits the pause.
Expected: "A download whose leader is only slow to acknowledge it waits until its stall timeout" (docs/sessions.md).
Failure: from 22 s on, one instant with a leader that has been silent for 6 s ends the request.
"""

import itertools
import random
import signal
import time

from harness.recorder import Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, host, data = SchedulerCluster(1), Host(), generate_bytes(40_000_000)
cluster.add_holder("holder")
cluster.publish_file("ocean@v1", data, "holder")
bounds = sorted(random.Random(0).sample(range(len(data)), 120_000))
ranges = list(itertools.pairwise(bounds))[::2]
selection = cluster.directory / "selection.csv"
selection.write_text("".join(f"a,{start},{end - start}\n" for start, end in ranges))
host.limit_upload("80kbit")
expected = b"".join(data[start:end] for start, end in ranges)
run = cluster.start_get("ocean@v1", "output", expected, "--selection", selection, prefix=host.prefix)
for delay_s, signal_number in ((19, signal.SIGSTOP), (7, signal.SIGCONT)):
    time.sleep(delay_s)
    cluster.send_signals([] if IS_CONTROL else cluster.schedulers, signal_number)
assert not any(x.get("event") == "acknowledged" for x in run.events), "the registration was too fast"
host.limit_upload("100mbit")
wait_for_runs([run], 60)
summary = run.get_summary()
exit_with_verdict(summary.get("state") != "complete", f"state {summary.get('state')}, error {summary.get('error')}")

"""With a paused leader and no quorum, a command exits after 60 s instead of 20 s.

Trigger: the leader and one follower of three pause while `cep replicate` is connected.
CONTROL=1 kills them instead.
Expected: status 4 about 20 s later. The script allows 35 s.
Failure: status 4 after 60 s, "the connection to the scheduler closed".
"""

import signal
import time

from harness.recorder import MIB, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("source")
cluster.add_holder("target", "--download-limit=100kB")
cluster.publish_file("ocean@v1", generate_bytes(2 * MIB), "source")
leader = cluster.get_leader()
majority = sorted(cluster.schedulers, key=lambda name: name != leader)[:2]
command = cluster.start_command("replicate", "ocean@v1", "--copies=2")
time.sleep(3)
assert command.poll() is None, "the command has ended before the fault"
cluster.send_signals(majority, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
started_at = time.monotonic()
output = command.communicate(timeout=200)[0].strip().splitlines()[-1]
duration_s = time.monotonic() - started_at
exit_with_verdict(command.returncode != 4 or duration_s > 35, f"status {command.returncode} after {duration_s:.1f} s: {output}")

"""A stream delivers every byte, and exits with 4.

Trigger: both followers are paused just before a stream starts, so the leader answers its lookups but cannot commit
its registration. They continue after 24 s. The consumer blocks for 40 s, and then reads the whole stream.
Expected: status 0, or status 4 with an incomplete stream.
Failure: every byte and status 4, when a majority has been back for 16 s.
CONTROL=1 pauses the followers after the acknowledgement.
"""

import signal
import sys

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.reports import sleep_until, start_stream, wait_for_acknowledgements
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
leader = cluster.get_leader()
followers = [cluster.processes[name] for name in cluster.schedulers if name != leader]
if IS_CONTROL:
    run = start_stream(cluster, "data@v1", data)
    wait_for_acknowledgements([run])
for follower in followers:
    follower.send_signal(signal.SIGSTOP)
if not IS_CONTROL:
    run = start_stream(cluster, "data@v1", data)
sleep_until(run.started_at + 24)
for follower in followers:
    follower.send_signal(signal.SIGCONT)
sleep_until(run.started_at + 40)
delivered = run.process.stdout.read()
status = run.process.wait(60)
print(f"status {status} with {len(delivered)} of {len(data)} bytes", run.get_summary().get("error") or "")
sys.exit(int((delivered == data) != (status == 0)))

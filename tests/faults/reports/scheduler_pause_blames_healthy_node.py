"""After its own pause, the leader declares a healthy node unreachable.

Trigger: the schedulers pause for 12 s while a seal waits for a node's task. The node is delayed for
1 s, only so that its task is in flight. CONTROL=1 pauses the schedulers for 2 s instead.
Expected: the pause costs time. The seal exits with 0, and both nodes hold their replica.
Failure: `cep seal` exits with 2, "has been unreachable for 10s". With --ignore-lost-parts it exits
with 0 and leaves out the confirmed publication of the healthy node, which then deletes it.
"""

import json
import signal
import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(get_parameter("SCHEDULER_COUNT", 1)), generate_bytes(100_000)
seal_options = {"plain@v1": (), "lenient@v1": ("--ignore-lost-parts", "--expect-files=1")}
for holder in ("first", "second"):
    cluster.add_holder(holder)
    for version in seal_options:
        cluster.publish_file(version, data, holder, is_sealed=False)
cluster.send_signals(["second"], signal.SIGSTOP)
seals = [cluster.start_command("seal", version, *options) for version, options in seal_options.items()]
time.sleep(1)
cluster.send_signals(cluster.schedulers, signal.SIGSTOP)
cluster.send_signals(["second"], signal.SIGCONT)
time.sleep(2 if IS_CONTROL else 12)
cluster.send_signals(cluster.schedulers, signal.SIGCONT)
for seal in seals:
    print(seal.communicate(timeout=90)[0].strip())
statuses = [seal.returncode for seal in seals]
holdings = json.loads(cluster.run_command("ls", "--node=second", "--json").stdout)
held_versions = sorted(holding["name"] for holding in holdings)
is_violated = any(status not in (0, 4) for status in statuses) or held_versions != sorted(seal_options)
exit_with_verdict(is_violated, f"seal statuses {statuses}, the second node holds {held_versions}")

"""A command that lists the nodes exits with 4, although the cluster has had a leader most of the time.

Trigger: one node is dead, and five leaders in a row each lead for about 4 s. CONTROL=1 keeps that node running.
Expected: `cep drain --cancel` exits with 0, since it has waited less than 20 s for a leader.
Failure: each leader refuses the listing for its first 6 s, and that counts as time without a leader.
"""

import time

from harness.recorder import enter_namespaces, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, command = SchedulerCluster(), None
for name in ("holder", "dead"):
    cluster.add_holder(name)
if not IS_CONTROL:
    cluster.kill_server("dead")
for _ in range(5):
    cluster.force_election()
    command = command or cluster.start_command("drain", "holder", "--cancel")
    time.sleep(3.5)
wait_until(lambda: command.poll() is not None, "end of the command")
exit_with_verdict(command.returncode != 0, f"status {command.returncode}: {command.stdout.read()}")

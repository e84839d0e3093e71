"""The credential name of a stopped scheduler can be revoked if the leader has restarted since its stop.

CONTROL=1 omits the rolling restart of the other replicas.
"""

import time

from harness.power import print_scheduler_states, run_with_timeout
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster(scheduler_count=5)
cluster.config = cluster.config.with_name("scheduler.toml")
credential = cluster.run_command("credential", "issue", "--role", "scheduler", "--name", "host4").stdout.strip()
*others, absent = cluster.schedulers
cluster.commands[absent][-1] = credential


def restart_replica(name):
    cluster.kill_server(name)
    cluster.start_server(name)

    def get_state():
        return next(x["state"] for x in cluster.get_status()["schedulers"] if x["name"] == name)

    wait_until(lambda: get_state() in ("follower", "leader") and cluster.get_leader(), f"recovery of {name}")
    time.sleep(2)


restart_replica(absent)
cluster.kill_server(absent)
for name in [] if IS_CONTROL else others:
    restart_replica(name)
status = run_with_timeout(cluster, 30, "credential", "revoke", "host4")
cluster.start_server(absent)
time.sleep(12)
print_scheduler_states(cluster)
print("exit status of the replica:", cluster.processes[absent].poll())
exit_with_verdict(status == 0, "the name of a scheduler's credential was revoked")

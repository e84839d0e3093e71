"""After a restore of all replicas, one old disk overwrites two intact ones.

Trigger: all replicas return to an earlier backup, as after a mistaken `cep rm` or on the way back from
an upgrade. New versions are sealed. Then one follower's disk fails, and is restored from its latest
backup, which precedes that return. The others restart too, unless RESTARTS_ALL=0, which makes it a race.
CONTROL=1 restores it from the earlier backup instead.
Expected: "Its disk ... was restored from a backup: start it again. It receives the log", or it is
refused. The versions that two intact replicas have committed stay.
Failure: the old disk has a higher term, wins the next election, and the new versions are gone.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(), generate_bytes(100_000)
cluster.add_holder("holder")
cluster.publish_file("first@v1", data, "holder")
cluster.create_backups("earlier")
for _ in range(get_parameter("ELECTION_COUNT", 2)):
    cluster.force_election()
for _ in range(get_parameter("REQUEST_COUNT", 20)):
    cluster.download_file("first@v1", data)
cluster.create_backups("latest")
cluster.restore_backups("earlier")
cluster.wait_for_nodes("holder")
for index in range(3):
    cluster.publish_file(f"new@v{index}", data, "holder")
expected_versions, leader = cluster.list_versions(), cluster.get_leader()
print("before:", cluster.get_replica_states())
follower = next(name for name in cluster.schedulers if name != leader)
restarted_names = cluster.schedulers if get_parameter("RESTARTS_ALL", 1) else [follower]
for name in restarted_names:
    cluster.kill_server(name)
cluster.restore_directory(follower, "earlier" if IS_CONTROL else "latest")
for name in restarted_names:
    cluster.start_server(name)
time.sleep(8)
versions = cluster.list_versions()
exit_statuses = [cluster.processes[name].poll() for name in cluster.schedulers if name != follower]
print(f"after the start of {follower}:", cluster.get_replica_states())
message = f"versions {sorted(versions or ())}, expected {sorted(expected_versions)}; exits of the others {exit_statuses}"
exit_with_verdict(versions != expected_versions or exit_statuses != [None, None], message)

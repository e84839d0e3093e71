"""A replica that has moved a diverged log aside and caught up is refused as leader for good.

Trigger: after a restore of all replicas, one starts from a disk from before that restore, and catches up as documented.
The leader is then killed, and that replica wins the election. The steps repeat until it does. CONTROL=1 starts it with an
empty disk.
Expected: the two remaining replicas serve. Once the third returns, each `follower` in `cep status` is up to date.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("holder")
cluster.create_backups("backup")
cluster.force_election()
cluster.create_backups("abandoned")
cluster.restore_backups("backup")
cluster.publish_file("data@v0", generate_bytes(1000), "holder")

for attempt in range(16):
    leader = cluster.get_leader()
    replica = next(name for name in reversed(cluster.schedulers) if name != leader)
    cluster.kill_server(replica)
    if IS_CONTROL:
        cluster.empty_directory(replica)
    else:
        cluster.restore_directory(replica, "abandoned")
    cluster.start_server(replica)
    cluster.wait_until_ready()
    assert IS_CONTROL or any((cluster.directory / replica).glob("diverged.*")), "the log has not diverged"
    time.sleep(2)
    cluster.kill_server(leader)
    versions = cluster.list_versions()
    print(f"attempt {attempt}: {replica} has caught up, {leader} is killed, versions {versions}")
    cluster.start_server(leader)
    wait_until(cluster.get_leader, "leader")
    cluster.publish_file(f"data@v{attempt + 1}", generate_bytes(1000), "holder")
    deadline = time.monotonic() + 20
    while not all(map(cluster.is_ready, cluster.schedulers)) and time.monotonic() < deadline:
        time.sleep(0.2)
    unready = [name for name in cluster.schedulers if not cluster.is_ready(name)]
    if versions is None or unready:
        exit_with_verdict(True, f"versions {versions}; not ready: {unready}; status: {cluster.get_replica_states()}")
exit_with_verdict(False, "every election has yielded a leader")

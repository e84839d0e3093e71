"""A replica with an empty disk is `follower` and /ready before it has any entry.

Trigger: the operator replaces the disks of the three replicas one at a time, the leader's last. After
each, it waits until /ready answers 200 and `cep status` shows `follower`, as the documents say.
The links of the schedulers have LINK_RATE, so the catalog needs a few seconds to arrive.
CONTROL=1 also waits until the replica's applied index has reached the leader's.
Expected: a replica is ready only when it has caught up, so every sealed version survives.
Failure: each replica is ready at applied index 0. The last replacement destroys the only catalog.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster = SchedulerCluster(has_hosts=True)
cluster.add_holder("holder")
source_directory = cluster.directory / "source"
source_directory.mkdir()
for index in range(get_parameter("FILE_COUNT", 5000)):
    (source_directory / generate_bytes(120, index).hex()).write_bytes(b"x")
expected_versions = {f"ocean@v{index}": "sealed" for index in range(get_parameter("VERSION_COUNT", 14))}
for version in expected_versions:
    cluster.publish_path(version, source_directory, "holder")
    cluster.run_command("seal", version)
for host in cluster.hosts.values():
    host.limit_download(get_parameter("LINK_RATE", "20mbit"), "20ms")
time.sleep(2)
leader = cluster.get_leader()
committed_index = cluster.get_replica_states()[leader][2]
print("snapshot bytes:", (cluster.directory / leader / "snapshot").stat().st_size)
for name in sorted(cluster.schedulers, key=lambda name: name == leader):
    cluster.kill_server(name)
    cluster.empty_directory(name)
    cluster.start_server(name)
    started_at = time.monotonic()
    try:
        cluster.wait_until_ready(timeout_s=60)
    except AssertionError as error:
        exit_with_verdict(True, f"{error}: {cluster.get_replica_states()}")
    wait_until(lambda name=name: cluster.get_replica_states()[name][0] in ("follower", "leader"), "follower state")
    if IS_CONTROL:
        wait_until(lambda name=name: (cluster.get_replica_states()[name][2] or 0) >= committed_index, "catch-up")
    print(f"{name} is ready after {time.monotonic() - started_at:.1f} s: {cluster.get_replica_states()}")
versions = cluster.list_versions()
message = f"{len(versions or ())} of {len(expected_versions)} versions are listed"
exit_with_verdict(versions != expected_versions, message)

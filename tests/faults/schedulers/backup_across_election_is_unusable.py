"""A replica panics when it starts from a documented backup that spans an election.

Trigger: between the copy of `log` and that of `snapshot` of a running replica, the leader is paused
for an election (ELECTION_COUNT times), and the replica writes a snapshot. All disks are then lost.
That replica starts from the backup, and the others with empty directories. An exited replica is
started again, as systemd does. CONTROL=1 leaves out the elections.
Expected: no replica exits. The cluster lists the versions of the backup and accepts a publication.
Failure: the restored replica is elected in a term below that of its snapshot, and panics.
"""

import signal
import time

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster = SchedulerCluster(get_parameter("SCHEDULER_COUNT", 3), ["--snapshot-threshold=1kB"])
cluster.add_holder("holder")
data, copied_name = generate_bytes(1000), cluster.schedulers[0]
source_path = cluster.publish_file("first@v1", data, "holder")
cluster.copy_files(copied_name, "backup", ["identity", "log"])
for _ in range(0 if IS_CONTROL else get_parameter("ELECTION_COUNT", 1)):
    leader = cluster.get_leader()
    if len(cluster.schedulers) == 1:
        cluster.kill_server(leader)
        cluster.start_server(leader)
    else:
        cluster.processes[leader].send_signal(signal.SIGSTOP)
        wait_until(lambda leader=leader: cluster.get_leader() not in (None, leader), "election")
        cluster.processes[leader].send_signal(signal.SIGCONT)
    cluster.wait_until_ready()
for index in range(8):
    cluster.publish_file(f"later@v{index}", data, "holder")
time.sleep(1)
cluster.copy_files(copied_name, "backup", ["snapshot"])
cluster.kill_schedulers()
for name in cluster.schedulers:
    cluster.empty_directory(name)
cluster.restore_directory(copied_name, "backup")
for name in cluster.schedulers:
    cluster.start_server(name)
exit_count = 0
for _ in range(15):
    time.sleep(1)
    for name in cluster.schedulers:
        if cluster.processes[name].poll() is not None:
            exit_count += 1
            cluster.start_server(name)
commands = [("publish", "new@v1", source_path, "--node", cluster.directory / "holder"), ("seal", "new@v1")]
is_writable = all(cluster.run_command(*arguments, check=False).returncode == 0 for arguments in commands)
is_restored = is_writable and cluster.list_versions().get("first@v1") == "sealed"
lines = cluster.read_log(copied_name, 10_000).splitlines()
failures = [x for i, line in enumerate(lines) if "panicked at" in line or line.startswith("error") for x in lines[i : i + 2]]
print("\n".join(failures[:8]))
message = f"{exit_count} exits of replicas, restored: {is_restored}, {cluster.get_replica_states()}"
exit_with_verdict(exit_count > 0 or not is_restored, message)

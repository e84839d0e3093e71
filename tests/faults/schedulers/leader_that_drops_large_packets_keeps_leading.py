"""A leader whose large packets reach no follower keeps leading, and commits nothing.

Trigger: packets above 1,400 bytes from the leader's host to the other replicas are dropped, and one seal needs
a larger log entry. CONTROL=1 drops all those packets, whatever their size.
Expected: the two healthy replicas elect a leader, and a small download completes within 60 s.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import enter_namespaces, generate_bytes, wait_for_runs
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, data = SchedulerCluster(has_hosts=True), generate_bytes(1000)
cluster.add_holder("holder")
cluster.publish_file("base@v1", data, "holder")
source = cluster.directory / "source"
source.mkdir()
for index in range(200):
    (source / f"thetao-{index}.nc").write_bytes(generate_bytes(100, index))
cluster.publish_path("ocean@v1", source, "holder")
leader = cluster.get_leader()
for name, host in cluster.hosts.items():
    if name != leader:
        set_input_rules(host, f"ip saddr {cluster.hosts[leader].address} meta length > {0 if IS_CONTROL else 1400} drop")
seal = cluster.start_command("seal", "ocean@v1")
time.sleep(20)
run = cluster.start_get("base@v1", "output", data)
wait_for_runs([run], 60)
seal.kill()
print("seal:", seal.wait(), seal.stdout.read()[-300:])
print(f"former leader {leader}:", cluster.get_replica_states())
print("events:", {x.get("event") for x in run.events}, cluster.read_log(leader, 3))
state = run.get_summary().get("state")
exit_with_verdict(state != "complete", f"state {state} after {run.get_duration():.0f} s: {run.get_summary().get('error')}")

"""A repeated `cep replace-scheduler` reports that there is no leader while a leader commits.

Trigger: one of three replicas has moved, and its successor has caught up. The other follower stops, and the operator
repeats the command. CONTROL=1 does not stop that follower.
Expected: status 0, since calls are idempotent and all replicas have stored the move.
"""

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("holder")
leader = cluster.get_leader()
moved, follower = (name for name in cluster.schedulers if name != leader)
address = cluster.addresses[moved].replace(":740", ":741")
cluster.kill_server(moved)
cluster.empty_directory(moved)
assert not cluster.run_operator_command("replace-scheduler", f"{moved}={address}").returncode, "the move has failed"
cluster.change_address(moved, address)
cluster.start_server(moved)
cluster.wait_until_ready()
if not IS_CONTROL:
    cluster.kill_server(follower)
result = cluster.run_operator_command("replace-scheduler", f"{moved}={address}")
cluster.publish_file("ocean@v1", generate_bytes(1000), "holder")
assert cluster.get_leader() == leader, "the leader has changed"
exit_with_verdict(result.returncode != 0, f"status {result.returncode} under leader {leader}: {result.stderr.strip()}")

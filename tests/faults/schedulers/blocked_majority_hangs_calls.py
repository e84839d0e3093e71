"""While the disks of a majority of the schedulers are blocked, `cep publish` never exits with 4.

SCHEDULER_COUNT=1 blocks the only scheduler. CONTROL=1 kills the replicas instead.
"""

from harness import recorder
from harness.power import PowerCluster, run_with_timeout
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

recorder.enter_namespaces()
cluster = PowerCluster(get_parameter("SCHEDULER_COUNT", 3))
cluster.add_nodes("holder")
(path,) = cluster.publish_file("ocean@v1", generate_bytes(MIB), "holder")
leader = cluster.get_leader()
majority = [name for name in cluster.schedulers if name != leader] or [leader]
arguments = ("publish", "ice@v1", path, "--node", cluster.directory / "holder")
for name in majority:
    cluster.kill_server(name) if IS_CONTROL else cluster.set_frozen([name], True)
statuses = [run_with_timeout(cluster, 50, *arguments)]
for name in majority:
    cluster.start_server(name) if IS_CONTROL else cluster.set_frozen([name], False)
statuses.append(run_with_timeout(cluster, 50, *arguments))
exit_with_verdict(statuses != [4, 0], f"statuses {statuses} during and after the fault")

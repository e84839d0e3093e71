"""A leader whose disk is blocked keeps leading, and after `replace-scheduler` applies no entry.

Three of five replicas are healthy. CONTROL=1 blocks the disk of a follower instead.
"""

import time

from harness import recorder
from harness.power import PowerCluster, print_scheduler_states, run_with_timeout
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

recorder.enter_namespaces()
cluster = PowerCluster(5)
cluster.add_nodes("holder")
data = generate_bytes(MIB)
(path,) = cluster.publish_file("ocean@v1", data, "holder")
leader = cluster.get_leader()
lost, follower, *_ = [name for name in cluster.schedulers if name != leader]
cluster.kill_server(lost)
cluster.set_frozen([follower if IS_CONTROL else leader], True)
assert cluster.download_file("ocean@v1", data) == 0
time.sleep(3)
publisher_config, cluster.config = cluster.config, cluster.config.with_name("scheduler.toml")
run_with_timeout(cluster, 60, "replace-scheduler", f"{lost}={recorder.BRIDGE_ADDRESS}:7499")
cluster.config = publisher_config
statuses = [
    run_with_timeout(cluster, 45, "publish", "ice@v1", path, "--node", cluster.directory / "holder"),
    cluster.download_file("ocean@v1", data, 30),
]
print_scheduler_states(cluster)
exit_with_verdict(statuses != [0, 0], "a healthy majority serves no call")

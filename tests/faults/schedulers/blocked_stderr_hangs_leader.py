"""The leader's disk, which also has its stderr, blocks. It keeps leading, and every `cep seal` hangs.

CONTROL=1 blocks the same disk, with stderr on another one.
"""

import subprocess

from harness import recorder
from harness.power import PowerCluster, print_scheduler_states, run_with_timeout
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter


class LoggingCluster(PowerCluster):
    def start_server(self, name):
        with open(self.directory / name / "stderr.txt", "ab") as log:
            self.processes[name] = subprocess.Popen(self.commands[name], stdout=log, stderr=log)


recorder.enter_namespaces()
cluster = (PowerCluster if IS_CONTROL else LoggingCluster)(get_parameter("SCHEDULER_COUNT", 3))
cluster.add_nodes("holder")
data = generate_bytes(MIB)
(path,) = cluster.publish_file("ocean@v1", data, "holder")
cluster.set_frozen([cluster.get_leader()], True)
statuses = []
for version in ("ice@v1", "ice@v2"):
    statuses.append(run_with_timeout(cluster, 30, "publish", version, path, "--node", cluster.directory / "holder"))
    statuses.append(run_with_timeout(cluster, 40, "seal", version))
    statuses.append(cluster.download_file("ocean@v1", data, 30))
    print_scheduler_states(cluster)
exit_with_verdict(set(statuses) != {0}, "one replica's blocked disk hangs calls without a failover")

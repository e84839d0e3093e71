"""With `deploy/90-cep.conf`, a scheduler and a node queue the connections of 6,000 workers while they get no CPU time.

Expected: each accept queue has the length `net.core.somaxconn`, and the kernel drops no connection.
CONTROL=1 opens only 1,000 connections, under the default of that setting.
"""

import resource
import signal
import socket
from pathlib import Path

from harness.recorder import Cluster, enter_namespaces, run_shell
from harness.script import IS_CONTROL, exit_with_verdict

SETTINGS_PATH = Path(__file__).parents[3] / "deploy" / "90-cep.conf"
CONNECTION_COUNT = 1000 if IS_CONTROL else 6000

enter_namespaces()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
if not IS_CONTROL:
    run_shell(f"sysctl -q -p {SETTINGS_PATH}")
expected_length = int(Path("/proc/sys/net/core/somaxconn").read_text())
cluster = Cluster(1)
cluster.add_holder("holder")
status, problems = cluster.get_status(), []
for server in (status["schedulers"][0], status["nodes"][0]):
    host, port = server["address"].rsplit(":", 1)
    cluster.processes[server["name"]].send_signal(signal.SIGSTOP)
    connections = []
    try:
        while len(connections) < CONNECTION_COUNT:
            connections.append(socket.create_connection((host, int(port)), timeout=5))
    except TimeoutError:
        problems.append(f"{server['name']} has queued {len(connections)} connections")
    length = int(run_shell(f"ss -Hltn 'sport = :{port}'").split()[2])
    if length != expected_length:
        problems.append(f"the queue of {server['name']} has the length {length}, not {expected_length}")
    for connection in connections:
        connection.close()
exit_with_verdict(bool(problems), "; ".join(problems))

"""A leader at its connection limit refuses a restarted node, and `cep status --json` names no leader.

Trigger: idle sockets take every connection that the leader's descriptor limit permits. CONTROL=1 opens none.
Expected: the status names the leader, and the node attaches within 10 s.
"""

import contextlib
import socket
import time

from harness.recorder import enter_namespaces, generate_bytes, wait_for_runs
from harness.schedulers import SchedulerCluster, wait_for_acknowledgement
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, data = SchedulerCluster(is_started=False), generate_bytes(1000)
for name in cluster.schedulers:
    cluster.commands[name][:0] = ["prlimit", "--nofile=256"]
cluster.start_schedulers()
cluster.add_holder("holder")
cluster.publish_file("ocean@v1", data, "holder")
leader = cluster.get_leader()
cluster.kill_server("holder")
run = cluster.start_get("ocean@v1", "output", data, "--wait-for-holders=60s")
wait_for_acknowledgement(run)
with contextlib.ExitStack() as sockets:
    for _ in range(0 if IS_CONTROL else 70):
        sockets.enter_context(socket.create_connection(cluster.addresses[leader].split(":")))
    time.sleep(1)
    named, text = cluster.get_leader(), cluster.run_command("status", check=False).stdout.splitlines()[0]
    assert IS_CONTROL or "refusing clients" in cluster.read_log(leader, 1000), "the leader is below its limit"
    # Only the leader can tell the worker of this port.
    cluster.commands["holder"] += ["--listen", "0.0.0.0:7600"]
    cluster.start_server("holder")
    wait_for_runs([run], 10)
state = run.get_summary().get("state")
exit_with_verdict(named != leader or leader not in text or state != "complete", f"leader {named}, {text!r}, state {state}")

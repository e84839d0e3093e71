"""Measures failovers while each fdatasync of the followers takes DELAY_MS. Fails above the promised 15 s."""

import subprocess
import time

from harness.recorder import enter_namespaces, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import exit_with_verdict, get_parameter

enter_namespaces()
cluster = SchedulerCluster(get_parameter("SCHEDULER_COUNT", 3))
injection = f"inject=fdatasync:delay_exit={get_parameter('DELAY_MS', 2000) * 1000}"
durations = []
for _ in range(get_parameter("ROUND_COUNT", 6)):
    wait_until(cluster.get_leader, "leader")
    leader = cluster.get_leader()
    followers = [name for name in cluster.schedulers if name != leader]
    targets = [f"--attach={cluster.processes[name].pid}" for name in followers]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", "-e", "trace=fdatasync", "-e", injection, *targets])
    time.sleep(1)
    cluster.kill_server(leader)
    started_at = time.monotonic()
    while not cluster.get_leader() and time.monotonic() < started_at + 40:
        time.sleep(0.2)
    durations.append(round(time.monotonic() - started_at, 1))
    tracer.terminate()
    tracer.wait()
    cluster.start_server(leader)
    cluster.kill_schedulers()
    cluster.start_schedulers()
exit_with_verdict(max(durations) > 15, f"seconds without a leader: {durations}")

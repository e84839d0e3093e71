"""A replaced machine that returns with an empty disk forms a second majority, and a sealed version is lost.

Trigger: scheduler-1 has been replaced, and leads. A firewall separates scheduler-0 and the former machine
from the others, but keeps the established connections of scheduler-0 to scheduler-2 for a while. The former
machine starts with an empty disk. The leader pauses for one election. Each site then seals a version.
CONTROL=1 does not start the former machine.
Expected: the former machine is refused, and every seal that exits with 0 is listed after the partition.
Failure: both seals exit with 0 under two leaders, and one version is gone.
"""

import signal
import time

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.replacement import ReplacedCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = ReplacedCluster()
hosts = {"first": cluster.hosts["scheduler-0"], "second": cluster.hosts["scheduler-2"]}
for holder, host in hosts.items():
    cluster.add_holder(holder, prefix=host.prefix)
while (leader := cluster.get_leader()) != "scheduler-1":
    if leader:
        cluster.send_signals([leader], signal.SIGSTOP)
        wait_until(lambda: cluster.get_leader() not in (None, leader), "election")
        cluster.send_signals([leader], signal.SIGCONT)
    time.sleep(2)
cluster.wait_until_ready()
# scheduler-0 cannot be elected if it misses an entry of the new term.
wait_until(lambda: len({x[1:] for x in cluster.get_replica_states().values()}) == 1, "equal logs")
cluster.partition_sites(
    f"ip saddr {hosts['first'].address} tcp dport 7402 tcp flags & syn == 0 accept",
    f"ip saddr {hosts['second'].address} tcp sport 7402 accept",
)
wait_until(lambda: not cluster.is_ready("scheduler-0"), "loss of the leader")
if not IS_CONTROL:
    cluster.start_server("retired")
time.sleep(6)
cluster.send_signals(["scheduler-1"], signal.SIGSTOP)
deadline = time.monotonic() + 30
while time.monotonic() < deadline and not cluster.is_ready("scheduler-0"):
    time.sleep(0.2)
time.sleep(5)
print("during the pause:", cluster.get_replica_states())
assert cluster.get_leader() == "scheduler-0", "scheduler-0 was not elected"
cluster.partition_sites()
cluster.send_signals(["scheduler-1"], signal.SIGCONT)
time.sleep(8)
print("during the partition:", cluster.get_replica_states())
confirmed = []
for seed, (holder, host) in enumerate(hosts.items()):
    version, path = f"{holder}@v1", cluster.directory / f"{holder}.source"
    path.write_bytes(generate_bytes(100_000, seed))
    for arguments in (("publish", version, path, "--node", cluster.directory / holder), ("seal", version)):
        command = cluster.start_command(*arguments, prefix=host.prefix)
        output = command.communicate(timeout=90)[0]
        print(f"{arguments[0]} {version}: status {command.returncode}, {output.strip()[-120:]}")
        if command.returncode:
            break
    else:
        confirmed.append(version)
assert confirmed, "no site has sealed a version"
cluster.end_partition()
time.sleep(15)
versions = cluster.list_versions()
print("exit statuses:", {name: process.poll() for name, process in cluster.processes.items()})
assert versions is not None, "no leader after the partition"
exit_with_verdict(any(versions.get(x) != "sealed" for x in confirmed), f"confirmed {confirmed}, listed {versions}")

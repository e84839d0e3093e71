"""A client behind a lossy path picks a follower behind the same path, although another one would serve it.

Trigger: packets above 1,400 bytes are dropped between one host and both the leader and the first follower.
CONTROL=1 drops them only between that host and the leader.
Expected: `ls` and `get` exit with 0 through the other follower.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, host = SchedulerCluster(has_hosts=True), Host()
cluster.add_holder("holder")
source = cluster.directory / "source"
source.mkdir()
for index in range(200):
    (source / f"thetao-{index}.nc").write_bytes(generate_bytes(100, index))
cluster.publish_path("ocean@v1", source, "holder")
cluster.run_command("seal", "ocean@v1")
leader = cluster.get_leader()
affected = [leader] if IS_CONTROL else [leader, next(name for name in cluster.schedulers if name != leader)]
addresses = ", ".join(cluster.hosts[name].address for name in affected)
set_input_rules(host, f"ip saddr {{ {addresses} }} meta length > 1400 drop")
for name in affected:
    set_input_rules(cluster.hosts[name], f"ip saddr {host.address} meta length > 1400 drop")
started_at, prefix = time.monotonic(), [*host.prefix, "timeout", "-sKILL", "70"]
arguments = [["ls", "ocean@v1"], *(["get", "ocean@v1", "-o", cluster.directory / f"output-{x}"] for x in range(3))]
commands = [cluster.start_command(*x, prefix=prefix) for x in arguments]
for command in commands:
    output = command.communicate()[0]
    print(f"status {command.returncode} after {time.monotonic() - started_at:.0f} s: {output[-200:]!r}")
exit_with_verdict(any(x.returncode for x in commands), f"statuses {[x.returncode for x in commands]}")

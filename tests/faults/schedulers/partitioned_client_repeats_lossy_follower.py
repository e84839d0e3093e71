"""A client that is partitioned from the leader keeps choosing the follower whose path drops large packets.

Trigger: one host cannot reach the leader, and packets above 1,400 bytes are dropped between it and the first follower.
CONTROL=1 drops all packets of that follower.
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
lossy, healthy = (cluster.hosts[name] for name in cluster.schedulers if name != leader)
rule = f"meta length > {0 if IS_CONTROL else 1400} drop"
set_input_rules(host, f"ip saddr {cluster.hosts[leader].address} drop", f"ip saddr {lossy.address} {rule}")
set_input_rules(lossy, f"ip saddr {host.address} {rule}")
started_at, prefix = time.monotonic(), [*host.prefix, "timeout", "-sKILL", "70"]
arguments = [["ls", "ocean@v1"], *(["get", "ocean@v1", "-o", cluster.directory / f"output-{x}"] for x in range(24))]
commands = [cluster.start_command(*x, prefix=prefix) for x in arguments]
for command in commands:
    output = command.communicate()[0]
    print(f"status {command.returncode} after {time.monotonic() - started_at:.0f} s: {output[-200:]!r}")
exit_with_verdict(any(x.returncode for x in commands), f"statuses {[x.returncode for x in commands]}")

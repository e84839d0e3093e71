"""Commands hang if the path to the leader drops only packets above a realistic MTU.

Trigger: packets above MTU bytes (default 1400) are dropped between one host and the leader. CONTROL=1 drops none.
Expected: status 0, or 4 after 20 s.
Failure: the reset of each connection counts as a message of the leader.
"""

import time

from harness.packets import set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, host = SchedulerCluster(has_hosts=True), Host()
cluster.add_holder("holder")
source = cluster.directory / "source"
source.mkdir()
for index in range(200):
    (source / f"thetao-{index}.nc").write_bytes(generate_bytes(100, index))
cluster.publish_path("ocean@v1", source, "holder")
cluster.run_command("seal", "ocean@v1")
leader_host = cluster.hosts[cluster.get_leader()]
if not IS_CONTROL:
    for receiver, sender in ((host, leader_host), (leader_host, host)):
        set_input_rules(receiver, f"ip saddr {sender.address} meta length > {get_parameter('MTU', 1400)} drop")
started_at, prefix = time.monotonic(), [*host.prefix, "timeout", "-sKILL", "50"]
commands = [
    cluster.start_command(*x, prefix=prefix) for x in (["ls", "ocean@v1"], ["get", "ocean@v1", "-o", cluster.directory / "out"])
]
for command in commands:
    output = command.communicate()[0]
    print(f"status {command.returncode} after {time.monotonic() - started_at:.0f} s: {output[-200:]!r}")
exit_with_verdict(any(x.returncode not in (0, 4) for x in commands), f"statuses {[x.returncode for x in commands]}")

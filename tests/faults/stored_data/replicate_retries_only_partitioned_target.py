"""`replicate` exits with 1, "no further node can store a copy", although a usable node exists.

Trigger: the holder cannot be reached from the preferred target, which is in another rack. A second
target reaches it, and every node reaches the schedulers.
Expected: `replicate --copies 2` uses the second target and exits with 0.
Failure: every pass of every run chooses the first target. The message names neither it nor the cause.
"""

from harness import recorder
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster()
hosts = {name: recorder.Host() for name in ("source", "remote", "local")}
for name, host in hosts.items():
    cluster.add_holder(name, "--location", "rack2" if name == "remote" else "rack1", prefix=host.prefix)
cluster.publish_file("ocean@v1", generate_bytes(MIB), "source")
if not IS_CONTROL:
    recorder.run_shell(f"ip route add unreachable {hosts['source'].address}", hosts["remote"].prefix)
status, _ = cluster.run_json("replicate", "ocean@v1", "--copies", 2)
exit_with_verdict(status != 0, f"replicate status {status} with a usable target")

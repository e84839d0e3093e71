"""A node with an interface as its address stays alive in the status, and serves no reader, once that address changes.

Expected: with `--advertise` it follows the change, and with `--listen` it exits with 4, for its service manager.
CONTROL=1 keeps the addresses.
"""

import time

from harness.recorder import MIB, Host, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster()
hosts = {"advertise": Host(), "listen": Host()}
data = generate_bytes(MIB)
for name, host in hosts.items():
    cluster.add_holder(name, f"--{name}", "eth0", prefix=host.prefix)
    cluster.publish_file(f"{name}@v1", data, name)
for index, host in enumerate([] if IS_CONTROL else hosts.values()):
    run_shell(f"ip addr del {host.address}/16 dev eth0; ip addr add 10.88.7.{index + 1}/16 dev eth0", host.prefix)
time.sleep(30)
if cluster.processes["listen"].poll() == 4:
    cluster.start_node("listen")
statuses = {name: cluster.download_file(f"{name}@v1", data) for name in hosts}
exit_with_verdict(any(statuses.values()), f"get statuses {statuses}")

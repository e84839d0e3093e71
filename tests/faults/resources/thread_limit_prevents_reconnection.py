"""A node at its thread limit never reconnects to schedulers that are configured by host name.

Trigger: the schedulers have the address `localhost:PORT`. The node's user reaches `ulimit -u`, and the schedulers
are restarted one at a time.
Expected: "a running node or Python process needs no new [thread]", so the node stays attached.
CONTROL=1 configures 127.0.0.1 in place of the name.
"""

import os
import secrets
import sys
import time

from harness import recorder
from harness.recorder import Cluster, enter_namespaces, run_shell, wait_until
from harness.scale import add_holders
from harness.script import IS_CONTROL

USER_ID = 100_000 + secrets.randbelow(1_000_000)
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]

enter_namespaces()
recorder.BRIDGE_ADDRESS = "127.0.0.1" if IS_CONTROL else "localhost"
cluster = Cluster()
os.chmod(cluster.directory, 0o777)
run_shell(f"chmod -R a+rX {cluster.config.parent}")
add_holders(cluster, ["holder"], prefix=USER_PREFIX)
run_shell(f"prlimit --pid {cluster.processes['holder'].pid} --nproc=1", USER_PREFIX)
for name in cluster.schedulers:
    cluster.kill_server(name)
    cluster.start_server(name)
    time.sleep(6)
wait_until(cluster.get_leader, "leader")
time.sleep(30)
assert cluster.processes["holder"].poll() is None, "the node has exited"
print(cluster.run_command("status").stdout, (cluster.directory / "holder.log").read_text()[-600:])
sys.exit(int(not cluster.get_status()["nodes"][0]["is_alive"]))

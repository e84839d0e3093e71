"""A `cep replace-scheduler` whose reply is lost must not undo a later one.

Trigger: the reply to a move of a dead replica to address B is lost after its commit. The operator moves it to C from another
host. The first command's host then reaches the schedulers again, before the replica at C has started.
Expected: the replica at C joins.
CONTROL=1 delivers the reply.
"""

import subprocess
import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.packets import set_input_rules
from harness.recorder import BRIDGE_ADDRESS, Host, wait_until
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster, host = start_cluster(), Host()
    leader = cluster.get_leader()
    name, follower = (x for x in cluster.schedulers if x != leader)
    cluster.kill_server(name)
    cluster.empty_directory(name)
    first_address, second_address = (f"{BRIDGE_ADDRESS}:{port}" for port in (7501, 7502))
    # The slow follower only widens the interval between the commit and the reply.
    options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=200000"]
    tracer = subprocess.Popen(["strace", *options, f"--attach={cluster.processes[follower].pid}"])
    time.sleep(1)
    log_path = cluster.directory / leader / "log"
    first = cluster.start_as(cluster.scheduler_config, "replace-scheduler", f"{name}={first_address}", prefix=host.prefix)
    wait_until(lambda: first_address.encode() in log_path.read_bytes(), "log entry of the move")
    if not IS_CONTROL:
        set_input_rules(host, "drop")
    tracer.terminate()
    tracer.wait()
    time.sleep(1)
    assert not cluster.run_as(cluster.scheduler_config, "replace-scheduler", f"{name}={second_address}").returncode
    assert IS_CONTROL or first.poll() is None, "the reply was not lost"
    # The call times out after 10 s.
    time.sleep(0 if IS_CONTROL else 10)
    set_input_rules(host)
    print("the first command exits with", first.wait(30))
    cluster.change_address(name, second_address)
    cluster.start_server(name)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline and not cluster.is_ready(name) and cluster.processes[name].poll() is None:
        time.sleep(0.2)
    if not cluster.is_ready(name):
        yield f"the replica at {second_address} is refused (status {cluster.processes[name].poll()}): {cluster.read_log(name, 1)}"


run_reproduction(find_violations)

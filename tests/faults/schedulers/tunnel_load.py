"""Runs a node, a download and the operator's commands on a host that is cut off from the leader only.

MODE=drop, reject, or mtu (only packets above 600 bytes are dropped). Every command must exit with 0.
"""

import signal
import time

from harness.packets import set_input_rules
from harness.recorder import Host, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, host, data = SchedulerCluster(has_hosts=True), Host(), generate_bytes(4 << 20)
cluster.add_holder("other")
path = cluster.publish_file("base@v1", data, "other")
leader = cluster.get_leader()
action = {"drop": "drop", "reject": "reject", "mtu": "meta length > 600 drop"}[get_parameter("MODE", "mtu")]
if not IS_CONTROL:
    set_input_rules(cluster.hosts[leader], f"ip saddr {host.address} {action}")
    if action != "reject":
        set_input_rules(host, f"ip saddr {cluster.hosts[leader].address} {action}")
run = cluster.start_get("base@v1", "output", data, "--download-limit=80kB", prefix=host.prefix)
results = {}


def run_on_host(label, *arguments):
    started_at, command = time.monotonic(), cluster.start_command(*arguments, prefix=host.prefix)
    output = command.communicate(timeout=100)[0]
    results[label] = command.returncode
    print(f"{label}: status {command.returncode} after {time.monotonic() - started_at:.1f} s", output[:150].split("\n")[0])


run_on_host("ls", "ls")
if results["ls"]:
    exit_with_verdict(True, f"{results}, get {run.process.wait(60)}")
cluster.add_holder("holder", prefix=host.prefix)
print([(x["name"], x["address"]) for x in cluster.get_status()["nodes"]])
for index, follower in enumerate(name for name in cluster.schedulers if name != leader):
    version = f"new@v{index}"
    run_on_host(f"publish {index}", "publish", version, path, "--as=a", "--node", cluster.directory / "holder")
    cluster.send_signals([follower], signal.SIGSTOP)
    result = cluster.run_command("seal", version, check=False)
    results[f"seal {index}"] = result.returncode
    print(f"seal with {follower} paused:", result.returncode, result.stderr.strip()[-160:])
    cluster.send_signals([follower], signal.SIGCONT)
    time.sleep(5)
    cluster.run_command("seal", version)
run_on_host("drain", "drain", "holder")
results["get"] = run.process.wait(120) or not run.verify_output() or len(run.list_reports())
assert cluster.get_leader() == leader, "the leader has changed"
exit_with_verdict(any(results.values()), f"{results}")

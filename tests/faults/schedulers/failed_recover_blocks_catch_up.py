"""A `cep recover` that has failed keeps a replica from ever catching up.

Trigger: three replicas stop one after another, and the first starts again. `cep recover --without LAST` fails, because
the second is still down. The operator then starts both others, with intact disks. CONTROL=1 omits the command.
Expected: every replica becomes ready, and the cluster serves without any one of them.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("holder")
last = cluster.get_leader()
first, second = (name for name in cluster.schedulers if name != last)
cluster.kill_server(first)
cluster.publish_file("data@v1", generate_bytes(1000), "holder")
cluster.kill_server(second)
# This call leaves the last replica with the longest log, so it wins the next election.
call = cluster.start_command("rm", "absent@v1")
time.sleep(1)
call.kill()
cluster.kill_server(last)

cluster.start_server(first)
time.sleep(1)
if not IS_CONTROL:
    result = cluster.run_operator_command("recover", "--without", last, "--accept-data-loss")
    print("recover:", result.returncode, result.stderr.strip())
    assert result.returncode, "the override has succeeded"
cluster.start_server(second)
cluster.start_server(last)
cluster.wait_until_ready([second, last])
assert cluster.get_leader() == last, "another replica leads"
deadline = time.monotonic() + 30
while not cluster.is_ready(first) and time.monotonic() < deadline:
    time.sleep(0.2)
is_ready = cluster.is_ready(first)
print(cluster.run_command("status").stdout.split("\n\n")[0])
cluster.kill_server(second)
time.sleep(3)
versions = cluster.list_versions()
exit_with_verdict(not is_ready or versions is None, f"{first} is ready: {is_ready}; versions without {second}: {versions}")

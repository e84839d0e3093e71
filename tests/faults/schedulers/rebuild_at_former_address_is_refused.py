"""The documented rebuild fails if a replica returns to an address that it once had.

Trigger: scheduler-2 is moved to a spare address with `cep replace-scheduler`. Later a majority is lost,
and scheduler-2 is rebuilt on its repaired first machine: "edit every configuration file first".
CONTROL=1 rebuilds it at a third address.
Expected: the cluster elects the survivor and lists its version.
Failure: scheduler-2 exits, "has been replaced", and the others wait for it. `cep replace-scheduler` needs a leader.
"""

from harness.recorder import BRIDGE_ADDRESS, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster, moved_name = SchedulerCluster(), "scheduler-2"
cluster.add_holder("holder")
cluster.publish_file("ocean@v1", generate_bytes(1000), "holder")
first_address, spare_address = cluster.addresses[moved_name], f"{BRIDGE_ADDRESS}:7500"
cluster.kill_server(moved_name)
result = cluster.run_operator_command("replace-scheduler", f"{moved_name}={spare_address}")
assert result.returncode == 0, result.stderr
cluster.change_address(moved_name, spare_address)
cluster.empty_directory(moved_name)
cluster.start_server(moved_name)
cluster.wait_until_ready()
cluster.kill_schedulers()
for name in ("scheduler-1", moved_name):
    cluster.empty_directory(name)
cluster.change_address(moved_name, f"{BRIDGE_ADDRESS}:7600" if IS_CONTROL else first_address)
for name in cluster.schedulers:
    cluster.start_server(name)
versions = cluster.list_versions()
exit_with_verdict(versions != {"ocean@v1": "sealed"}, f"versions {versions}; {cluster.read_log(moved_name, 1)}")

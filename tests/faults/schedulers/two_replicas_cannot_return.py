"""A rebuild at two retired addresses never gets a leader.

Trigger: two replicas have moved, and their new machines are lost. All configuration files get the former addresses,
the survivor restarts, and the two start with empty directories. CONTROL=1 moves only one of the two lost replicas.
Expected: "A replica can return to an address that `cep replace-scheduler` has retired only with an empty data directory."
Failure: each returning replica asks the other for consent at the lost address, which it has learned from the survivor.
"""

import time

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster()
cluster.add_holder("holder")
cluster.publish_file("base@v1", generate_bytes(1000), "holder")
former_addresses, lost = dict(cluster.addresses), cluster.schedulers[1:]
for name in lost[:1] if IS_CONTROL else lost:
    cluster.kill_server(name)
    cluster.empty_directory(name)
    address = former_addresses[name].replace(":740", ":741")
    wait_until(
        lambda name=name, address=address: not cluster.run_operator_command("replace-scheduler", f"{name}={address}").returncode,
        "move",
    )
    cluster.change_address(name, address)
    cluster.start_server(name)
    cluster.wait_until_ready()
cluster.kill_schedulers()
for name in lost:
    cluster.empty_directory(name)
    cluster.change_address(name, former_addresses[name])
for name in cluster.schedulers:
    cluster.start_server(name)
    time.sleep(1)
time.sleep(10)
versions = cluster.list_versions()
for name in cluster.schedulers:
    print(name, cluster.processes[name].poll(), cluster.read_log(name, 3))
print(cluster.run_command("status", check=False).stdout[:600])
exit_with_verdict("base@v1" not in (versions or {}), f"versions {versions}")

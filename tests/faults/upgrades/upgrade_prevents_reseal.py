"""A name that e2b03d5 has sealed cannot be sealed again with the same commands in the same order.

Trigger: for each order of three parts, e2b03d5 publishes, seals and removes a version. After the upgrade, the same
commands run again. The control restarts e2b03d5.
Expected: every seal exits with 0.
Failure: status 2, "was sealed with another digest", for some orders. No order yields the former digest any more.
"""

import itertools

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.upgrades import NEW_BINARY, OLD_BINARY, start_old_cluster, upgrade_cluster

cluster = start_old_cluster("holder")
path, selection_path = cluster.directory / "thetao.bin", cluster.directory / "part.csv"
path.write_bytes(generate_bytes(400_000))
orders = list(itertools.permutations(["0,50000,100000,4", "50000,50000,100000,4", "0,100000"]))


def publish_and_seal(index):
    for row in orders[index]:
        selection_path.write_text(row)
        cluster.publish_path(f"ocean@v{index}", path, "holder", "--selection", selection_path)
    return cluster.run_command("seal", f"ocean@v{index}", check=False).returncode


indexes = [index for index in range(len(orders)) if publish_and_seal(index) == 0]
for index in indexes:
    cluster.run_command("rm", f"ocean@v{index}")
upgrade_cluster(cluster, OLD_BINARY if IS_CONTROL else NEW_BINARY)
statuses = {index: publish_and_seal(index) for index in indexes}
exit_with_verdict(any(statuses.values()), f"seal status by order: {statuses}")

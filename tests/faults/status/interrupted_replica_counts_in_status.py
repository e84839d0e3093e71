"""The replica of an interrupted `cep publish` counts as a copy, but no reader can use it.

Trigger: `cep publish` of a replica of a sealed version gets SIGINT while the node binds it. Later the
original holder dies. In the control, the publication finishes.
Expected: `cep status` and `get --dry-run` agree with `cep get`.
Failure: the status shows two copies, and no unavailable byte after the death. `--dry-run` exits with 0,
`ls --node` is empty, and `cep get` exits with 3.
"""

import signal
import time

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

FILE_COUNT = get_parameter("FILE_COUNT", 5000)
cluster = start_cluster("source", "replica")
for node in ("source", "replica"):
    (cluster.directory / f"{node}-files").mkdir()
    for index, name in enumerate(["a", *map(str, range(FILE_COUNT))]):
        (cluster.directory / f"{node}-files" / name).write_bytes(generate_bytes(1000, index))
cluster.publish_path("ocean@v1", cluster.directory / "source-files", "source")
cluster.run_command("seal", "ocean@v1")
node_directory = cluster.directory / "replica"
publisher = cluster.start_command("publish", "ocean@v1", cluster.directory / "replica-files", "--node", node_directory)
while not IS_CONTROL and publisher.poll() is None:
    if any((node_directory / "versions").iterdir()):
        publisher.send_signal(signal.SIGINT)
        break
print("publish status:", publisher.wait())
time.sleep(3)
print("availability:", cluster.get_availability("ocean@v1"), "ls --node:", cluster.list_holdings("replica"))
cluster.stop_node("source")
print("availability:", cluster.get_availability("ocean@v1"))
dry_run_status = cluster.run_dry_run("ocean@v1")
get_status = cluster.download_file("ocean@v1", generate_bytes(1000, 0))
exit_with_verdict(dry_run_status != get_status, f"--dry-run status {dry_run_status}, get status {get_status}")

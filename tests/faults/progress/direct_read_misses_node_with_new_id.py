"""Without a leader, a client cannot read from a node that has a new ID at its former address.

Trigger: the only holder loses its data directory, restarts at its address, and publishes its file again. The scheduler
then fails. CONTROL=1 keeps the data directory.
Expected: reads with the cached location succeed, since every byte is verified.
Failure: RetryError after 20 s.
"""

import shutil

import cep
from harness.recorder import BRIDGE_ADDRESS, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster, data = start_cluster(scheduler_count=1), generate_bytes(1_000_000)
cluster.add_holder("holder", "--listen", f"{BRIDGE_ADDRESS}:7100")
[path] = cluster.publish_file("ocean@v1", data, "holder")
client = cep.Client(cluster.config)
assert client.read("ocean@v1/a") == data
cluster.stop_node("holder")
if not IS_CONTROL:
    shutil.rmtree(cluster.directory / "holder")
cluster.start_node("holder")
cluster.publish_path("ocean@v1", path, "holder", "--as", "a")
cluster.stop_schedulers()
try:
    assert all(client.read("ocean@v1/a") == data for _ in range(3))
except cep.CepError as error:
    exit_with_verdict(True, repr(error))
exit_with_verdict(False, "")

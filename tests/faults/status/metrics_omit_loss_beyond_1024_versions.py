"""With more than 1,024 sealed versions, the loss of an older one is absent from the metrics.

Trigger: the only file of a version is deleted after 1,024 later versions have been sealed.
Expected: `cep_unavailable_bytes` is above 0, so the alert CepUnavailableBytes fires.
Failure: the version has no series, and no rule of deploy/alerts.yml fires.
CONTROL=1 seals 1,023 later versions.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.publishing import Cluster, enter_environment
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
client = cluster.create_client()


def create_version(version, path):
    client.publish(version, path, cluster.directory / "holder")
    client.seal(version)


lost_path, intact_path = (cluster.write_file(name, bytes(1000)) for name in ("lost.bin", "intact.bin"))
create_version("archive@v1", lost_path)
with ThreadPoolExecutor(16) as executor:
    list(executor.map(lambda x: create_version(f"daily@{x}", intact_path), range(1023 if IS_CONTROL else 1024)))
lost_path.unlink()
time.sleep(10)
assert cluster.run_logged("get", "archive@v1", "--dry-run", "-o", cluster.directory / "output")[0] == 3
lines = cluster.fetch_http(cluster.get_leader(), "/metrics").splitlines()
losses = [line for line in lines if line.startswith("cep_unavailable_bytes") and not line.endswith(" 0")]
print("series above 0:", losses, "damaged_bytes:", [x.get("damaged_bytes") for x in cluster.get_status()["nodes"]])
sys.exit(0 if losses else 1)

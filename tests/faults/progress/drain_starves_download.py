"""A download receives nothing while its only holder is drained.

Trigger: a holder with an upload limit of 400 kB/s serves one download of 12 MiB, and is drained.
Expected: in the first 20 s, the download gets at least a tenth of that rate. The drain succeeds.
CONTROL=1 drains nothing.
"""

import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.script import IS_CONTROL, get_parameter

BYTES_PER_S, DATA_BYTES = get_parameter("BYTES_PER_S", 400_000), get_parameter("DATA_BYTES", 12 * MIB)

enter_namespaces()
cluster, data = Cluster(), generate_bytes(DATA_BYTES)
cluster.add_holder("holder", f"--upload-limit={BYTES_PER_S}")
cluster.add_holder("target")
cluster.publish_parts("data@1", data, [("holder", 0, len(data))])
run = cluster.start_get("data@1", "output", data)
time.sleep(3)
origin, initial_bytes = time.monotonic(), run.get_maximum("received_bytes")
if IS_CONTROL:
    time.sleep(20)
else:
    cluster.run_command("drain", "holder")
event = [x for x in run.events if x["seen_at"] <= origin + 20][-1]
bytes_per_s = (event["received_bytes"] - initial_bytes) / (event["seen_at"] - origin)
print(f"the download got {bytes_per_s:.0f} B/s; the drain took {time.monotonic() - origin:.1f} s")
sys.exit(int(bytes_per_s < BYTES_PER_S / 10))

"""Workers on one host share a slow download link, and the holder runs. Exit 1 on a violation.

LIMITS_WORKERS=0 limits the upload of the holder instead.
"""

import sys

from harness.recorder import Cluster, Host, check_runs, enter_namespaces, generate_bytes, wait_for_runs
from harness.script import get_parameter

WORKER_COUNT = get_parameter("WORKER_COUNT", 128)
REQUEST_BYTES = get_parameter("REQUEST_KIB", 256) * 1024

enter_namespaces()
cluster, holder_host = Cluster(), Host()
worker_hosts = [Host() for _ in range(get_parameter("HOST_COUNT", 1))]
cluster.add_holder("holder", prefix=holder_host.prefix)
data = generate_bytes(WORKER_COUNT * REQUEST_BYTES)
cluster.publish_parts("data@1", data, [("holder", 0, len(data))])
limit_link = worker_hosts[0].limit_download if get_parameter("LIMITS_WORKERS", 1) else holder_host.limit_upload
limit_link(get_parameter("LINK_RATE", "4mbit"), get_parameter("QUEUE_LATENCY", "200ms"))
for index in range(WORKER_COUNT):
    start, prefix = index * REQUEST_BYTES, worker_hosts[index % len(worker_hosts)].prefix
    expected = data[start : start + REQUEST_BYTES]
    cluster.start_get("data@1", f"output-{index}", expected, f"--range={start}:{REQUEST_BYTES}", prefix=prefix)
wait_for_runs(cluster.runs, get_parameter("TIMEOUT_S", 240))
print(f"the holder sent {holder_host.read_counters()[1] / len(data):.2f} times the file")
sys.exit(int(bool(check_runs("slow link", cluster, cluster.runs))))

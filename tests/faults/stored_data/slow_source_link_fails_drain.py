"""A drain over a slow link exits with 3, although its source is healthy and keeps sending.

Trigger: the draining node's link has RATE, and TARGET_COUNT nodes pull one version of 10 MiB each. CONTROL=1 does not
limit the link.
Expected: status 0. Only 20 s of silence exclude a source.
Failure: status 3, "bytes have no intact copy on a reachable node".
"""

from harness.recorder import MIB, Host, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

TARGET_COUNT = get_parameter("TARGET_COUNT", 1)
cluster = start_cluster(*(f"target-{index}" for index in range(TARGET_COUNT)), scheduler_count=1)
host = Host()
cluster.add_holder("source", prefix=host.prefix)
for index in range(TARGET_COUNT):
    cluster.publish_file(f"ocean@v{index}", generate_bytes(get_parameter("SIZE_MIB", 10) * MIB, index), "source")
if not IS_CONTROL:
    host.limit_upload(get_parameter("RATE", "1mbit"), "100ms")
status, _ = cluster.run_json("drain", "source")
logs = "".join(path.read_text() for path in cluster.directory.glob("target-*.log"))
print("pulls that have timed out:", logs.count("no reply within"))
exit_with_verdict(status != 0, f"the drain of a healthy node has exited with {status}")

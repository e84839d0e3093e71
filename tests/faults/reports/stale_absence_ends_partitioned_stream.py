"""A stream exits with 3 and the reason `missing` for a file that has been back for 40 s.

Trigger: a file beyond the window is absent for 25 s while the consumer is busy. The stream is then cut off from its
holder, the file returns, and the consumer continues 40 s later. Another node reaches both sides.
Expected: status 0, through the other node.
Failure: status 3 from a negative reply that is over 40 s old. CONTROL=1 has only the partition.
"""

import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_until
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, holder_host, worker_host = Cluster(), generate_bytes(12 * MIB), Host(), Host()
cluster.add_holder("first", prefix=Host().prefix)
cluster.add_holder("second", prefix=holder_host.prefix)
for name, start, end in [("first", 0, 10 * MIB), ("second", 10 * MIB, len(data))]:
    directory = cluster.directory / f"{name}-files"
    directory.mkdir()
    (directory / "a").write_bytes(data[start:end])
    cluster.publish_path("data@v1", directory / "a", name, "--offset", start, "--file-size", len(data))
cluster.run_command("seal", "data@v1")
hidden = directory if IS_CONTROL else directory.rename(directory.with_suffix(".hidden"))
run = start_stream(cluster, "data@v1", data, "--window=4MiB", prefix=worker_host.prefix)
time.sleep(25)
wait_until(lambda: IS_CONTROL or run.list_reports(), "report")
worker_host.partition_from(holder_host)
hidden.rename(directory)
restored_at = time.monotonic()
time.sleep(40)
cluster.run_command("get", "data@v1", "-o", cluster.directory / "reference")
consumed = run.process.stdout.read()
wait_until(lambda: run.ended_at, "last line")
print(f"status {run.process.wait()}, since the return of the file: {describe_run(run, restored_at)}")
sys.exit(int(run.process.returncode != 0 or consumed != data))

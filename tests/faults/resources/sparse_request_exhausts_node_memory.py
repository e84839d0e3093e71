"""One sparse request of 2 MB makes a node allocate up to 1 GB, and kills every replica that has a memory limit.

Trigger: plain use. One value per row of 17,280 bytes is read from a file of 8 GiB.
Expected: a node reads at most 8 MiB for one connection (docs/limits.md), so it stays below 450 MiB.
Failure: its resident memory reaches 0.7 to 1 GiB. The reservation counts leaves of 256 bytes, but
`hash_low_nodes` reads the whole 16 KiB group of each leaf of a pull into one buffer.
CONTROL=1 streams all 8 GiB instead.
"""

import os
import subprocess
import sys

from harness.recorder import MIB, Cluster, enter_namespaces, wait_for_runs
from harness.reports import describe_run, start_stream
from harness.scale import read_memory_bytes
from harness.script import IS_CONTROL

FILE_BYTES, ROW_BYTES, LIMIT_BYTES = 8 << 30, 17_280, 450 * MIB

enter_namespaces()
cluster = Cluster(1)
(path := cluster.directory / "data").touch()
os.truncate(path, FILE_BYTES)
cluster.add_holder("holder")
cluster.publish_path("data@v1", path, "holder")
cluster.run_command("seal", "data@v1")
run = start_stream(cluster, "data@v1", None, *[] if IS_CONTROL else [f"--range=0:4:{ROW_BYTES}:{FILE_BYTES // ROW_BYTES}"])
subprocess.Popen(["cat"], stdin=run.process.stdout, stdout=subprocess.DEVNULL)
wait_for_runs([run], 200)
assert run.get_summary(), "the request has not ended"
peak_bytes = read_memory_bytes(cluster.processes["holder"], "VmHWM")
print(f"peak memory of the holder: {peak_bytes // MIB} MiB; {describe_run(run, run.started_at)}")
sys.exit(int(peak_bytes > LIMIT_BYTES))

"""A stream of short, close runs uses many times its --window.

Trigger: plain use. Every second int16 (`--range 0:2:4:COUNT`) is streamed with --window=16MiB.
Expected: the window bounds the memory (S3), so the process stays below 160 MiB.
Failure: it reaches several hundred MiB. The store lists each run of each block that is being stored.
CONTROL=1 streams the same span contiguously.
"""

import os
import subprocess
import sys

from harness.recorder import MIB, Cluster, enter_namespaces
from harness.reports import start_stream
from harness.script import IS_CONTROL

FILE_BYTES, LIMIT_BYTES = 400 * MIB, 160 * MIB

enter_namespaces()
cluster = Cluster(1)
(path := cluster.directory / "data").touch()
os.truncate(path, FILE_BYTES)
cluster.add_holder("holder")
cluster.publish_path("data@v1", path, "holder")
cluster.run_command("seal", "data@v1")
options = [] if IS_CONTROL else [f"--range=0:2:4:{FILE_BYTES // 4}"]
run = start_stream(cluster, "data@v1", None, "--window=16MiB", *options)
subprocess.Popen(["cat"], stdin=run.process.stdout, stdout=subprocess.DEVNULL)
_, status, usage = os.wait4(run.process.pid, 0)
assert status == 0, f"wait status {status}"
print(f"peak memory of the stream: {usage.ru_maxrss >> 10} MiB")
sys.exit(int(usage.ru_maxrss << 10 > LIMIT_BYTES))

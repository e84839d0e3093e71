"""A node whose cache serves from its files uses about four times --cache-memory, and keeps that memory.

Trigger: plain use. A file of 1 GiB is read three times through two idle nodes with --cache-memory=64MiB.
Expected: each node grows by at most the limit (C2), plus 96 MiB for responses and buffers.
Failure: each grows by about 250 MiB in the third pass, which reads the cache files on several threads.
CONTROL=1 leaves the third pass out.
"""

import os
import subprocess
import sys
import time

from harness.recorder import BINARY, MIB, Cluster, enter_namespaces
from harness.scale import add_holders, read_memory_bytes
from harness.script import IS_CONTROL

LIMIT_BYTES, ALLOWANCE_BYTES, IDLE_NODES = 64 * MIB, 96 * MIB, ["idle-0", "idle-1"]

enter_namespaces()
cluster = Cluster(1)
(path := cluster.directory / "data").touch()
os.truncate(path, 1 << 30)
cluster.add_holder("holder", "--upload-limit=60MB")
add_holders(cluster, IDLE_NODES, f"--cache-memory={LIMIT_BYTES}", "--cache-size=600MB")
cluster.publish_path("data@v1", path, "holder")
cluster.run_command("seal", "data@v1")
initial_bytes = read_memory_bytes(cluster.processes[IDLE_NODES[0]], "RssAnon")
for _ in range(2 if IS_CONTROL else 3):
    command = [BINARY, "get", "data@v1", "--config", cluster.config, "--no-relay", "-o", "-"]
    subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
    time.sleep(2.5)
cached_bytes = sum(node["cache"]["used_bytes"] for node in cluster.get_status()["nodes"])
assert cached_bytes > 512 * MIB, f"the caches have only {cached_bytes} bytes"
growths = [read_memory_bytes(cluster.processes[name], "RssAnon") - initial_bytes for name in IDLE_NODES]
print(f"growth of RssAnon: {[x // MIB for x in growths]} MiB")
sys.exit(int(max(growths) > LIMIT_BYTES + ALLOWANCE_BYTES))

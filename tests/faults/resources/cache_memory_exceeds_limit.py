"""A cache that has served small files exceeds --cache-memory many times over when a large file follows.

Trigger: plain use. 30,000 files of 500 bytes are read repeatedly, and then a file of 200 MiB, through two
idle nodes with --cache-memory=16MiB.
Expected: each cache keeps at most 16 MiB in memory.
Failure: each keeps its whole half of the large file. With the cache files deleted, the holder sends nothing for
a further read, so the measurement does not depend on the allocator.
CONTROL=1 does not read the small files.
"""

import os
import sys
import time

import cep
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes
from harness.scale import add_holders, read_memory_bytes
from harness.script import IS_CONTROL

LIMIT_BYTES, IDLE_NODES = 16 * MIB, ["idle-0", "idle-1"]

enter_namespaces()
cluster, host, data = Cluster(1), Host(), generate_bytes(200 * MIB)
add_holders(cluster, ["holder"], prefix=host.prefix)
add_holders(cluster, IDLE_NODES, f"--cache-memory={LIMIT_BYTES}", "--cache-size=1GB")
cluster.publish_parts("large@v1", data, [("holder", 0, len(data))])
client = cep.Client(cluster.config, no_relay=True)


def read_version(version, pass_count, **options):
    for _ in range(pass_count):
        for _ in client.stream(version, **options):
            pass
        time.sleep(2.5)


if not IS_CONTROL:
    (tree := cluster.directory / "tree").mkdir()
    for index in range(30_000):
        (tree / str(index)).write_bytes(os.urandom(500))
    cluster.publish_path("small@v1", tree, "holder")
    cluster.run_command("seal", "small@v1")
    host.limit_upload("20mbit")
    read_version("small@v1", 3)
host.limit_upload("300mbit")
read_version("large@v1", 2, window="8MiB")
resident_mib = [read_memory_bytes(cluster.processes[name], "RssAnon") // MIB for name in IDLE_NODES]
for path in list(cluster.directory.glob("idle-*/cache/**/*")):
    if path.is_file():
        path.unlink()
previous_bytes = host.read_counters()[1]
assert previous_bytes > 1.5 * len(data), "the holder has not sent the file twice"
read_version("large@v1", 1, window="8MiB")
memory_bytes = max(0, len(data) - (host.read_counters()[1] - previous_bytes))
print(f"RssAnon {resident_mib} MiB; at least {memory_bytes // MIB} MiB were served from the memory of both caches")
sys.exit(int(memory_bytes > 2 * len(IDLE_NODES) * LIMIT_BYTES))

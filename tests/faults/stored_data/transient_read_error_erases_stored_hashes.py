"""A temporary read error of `N.trees` makes a node overwrite its intact hashes with zeros.

Trigger: the only copy of a 16 MiB segment is pinned, and one of its 16 KiB groups is damaged. During one
`cep scrub`, reads of the node's `N.trees` fail with EIO (injected by strace). The file itself is intact.
Expected (docs/publishing.md): once reads work again, only the damaged 16 KiB are unavailable.
Failure: `N.trees` is all zeros, and all 16 MiB are permanently unavailable, also after a restart.
CONTROL=1 injects no error. Needs strace.
"""

import json
import signal
import subprocess
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.script import get_parameter

enter_namespaces()
cluster, data = Cluster(scheduler_count=1), generate_bytes(16 * MIB)
cluster.add_holder("source")
cluster.add_holder("target")
cluster.publish_parts("ocean@v1", data, [("source", 0, len(data))])
cluster.run_command("drain", "source")
cluster.kill_server("source")
(data_path,) = (cluster.directory / "target").rglob("*.data")
trees_path = data_path.with_suffix(".trees")
with open(data_path, "r+b") as file:
    file.seek(MIB)
    file.write(bytes([data[MIB] ^ 1]))
time.sleep(3)


def count_unavailable_bytes():
    summary = json.loads(cluster.run_command("scrub", "ocean@v1", "--json", check=False).stdout.splitlines()[-1])
    return sum(entry["byte_count"] for entry in summary["unavailable"])


assert count_unavailable_bytes() == 16 << 10, "the damage is not one group"
if not get_parameter("CONTROL", 0):
    options = ["-f", "-o", "/dev/null", "-P", trees_path, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    tracer = subprocess.Popen(["strace", *options, "-p", str(cluster.processes["target"].pid)], stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline(), "strace has not attached"
    count_unavailable_bytes()
    tracer.send_signal(signal.SIGINT)
    tracer.wait()
cluster.kill_server("target")
cluster.start_server("target")
time.sleep(5)
unavailable_bytes, trees = count_unavailable_bytes(), trees_path.read_bytes()
print(f"unavailable bytes: {unavailable_bytes}; nonzero bytes in N.trees: {len(trees) - trees.count(0)} of {len(trees)}")
options = ["--range", f"{8 * MIB}:{MIB}", "--output", cluster.directory / "output"]
print(f"cep get of an intact range: status {cluster.run_command('get', 'ocean@v1', *options, check=False).returncode}")
sys.exit(int(unavailable_bytes > 16 << 10))

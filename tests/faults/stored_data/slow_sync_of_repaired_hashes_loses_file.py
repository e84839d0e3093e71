"""A slow sync of repaired hashes must not make an intact file count as lost.

Trigger: one stored hash of the only holder is damaged, and each sync of its tree file lasts 40 s (injected by strace).
The node has a `--disk-timeout` of 6 s.
Expected: a download completes. CONTROL=1 injects no delay. Needs strace.
"""

import subprocess

from harness.recorder import MIB, generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster, data = start_cluster(scheduler_count=1), generate_bytes(16 * MIB)
cluster.add_nodes("holder", options=["--disk-timeout=6s"])
cluster.publish_file("ocean@v1", data, "holder")
[trees_path] = cluster.list_node_files("holder", "*.trees")
flip_byte(trees_path, 40)
if not IS_CONTROL:
    options = ["-f", "-o", "/dev/null", "-P", trees_path, "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=40s"]
    tracer = subprocess.Popen(["strace", *options, "-p", str(cluster.processes["holder"].pid)], stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline(), "strace has not attached"
run = cluster.start_get("ocean@v1", "output", data[:1000], "--range=0:1000")
wait_for_runs([run], 60)
state = run.get_summary().get("state")
assert state != "complete" or "rebuilt the hashes" in (cluster.directory / "holder.log").read_text(), "no repair"
exit_with_verdict(state != "complete" or not run.verify_output(), f"the download has ended as {state}")

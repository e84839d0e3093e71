"""A scrub that overlaps the retirement of a node exits with 3 for intact bytes.

Trigger: no fault. While the only holder, which has a slow disk, is drained, `cep scrub` starts. The drain
exits with 0, and the node is stopped, as in docs/deployment.md. In the control, the scrub starts after the drain.
Expected: status 0, since every byte has a verified pinned copy on a live node.
Failure: status 3, with bytes that "have no intact copy on a reachable node", while `cep get` succeeds.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import fuse_disk
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("source", "target")
data = generate_bytes(16 * MIB)
disk = fuse_disk.FuseDisk(cluster.directory / "fuse", {"a": data}, uses_page_cache=False)
cluster.publish_path("ocean@v1", disk.mount_point / "a", "source")
cluster.run_command("seal", "ocean@v1")
disk.read_hook = lambda name, offset, length: time.sleep(length / MIB)
drain = cluster.start_command("drain", "source")
time.sleep(2)
if IS_CONTROL:
    drain.wait()
with ThreadPoolExecutor() as pool:
    result = pool.submit(cluster.run_json, "scrub", "ocean@v1")
    assert drain.wait() == 0, "the drain failed"
    cluster.processes["source"].terminate()
    status, _ = result.result()
assert cluster.download_file("ocean@v1", data) == 0, "the pinned copy does not serve"
exit_with_verdict(status == 3, "scrub status 3 for a complete version")

"""A seal with `--expect-files` and `--expect-bytes` must not omit a publication silently.

Trigger: `ocean@v2` has the parent `ocean@v1`, and two ranks each replace their file with one of equal size. MODE=killed kills the
second publisher while it hashes. MODE=lost kills the second node after its publication has succeeded, and seals with
`--ignore-lost-parts`.
Expected: the seal fails, as it does without a parent. CONTROL=1 publishes `ocean@v2` without a parent.
"""

import os
import time

from harness.access import start_cluster
from harness.recorder import MIB, wait_until
from harness.script import IS_CONTROL, get_parameter, run_reproduction

MODE = get_parameter("MODE", "killed")
FILE_BYTES = MIB if MODE == "lost" else 2048 * MIB


def find_violations():
    cluster = start_cluster("a", "b")

    def write_step(step, rank):
        path = cluster.write_tree(step, {f"rank-{rank}.bin": step.encode()}) / f"rank-{rank}.bin"
        os.truncate(path, FILE_BYTES if rank == "b" else MIB)
        return path

    for rank in "ab":
        cluster.publish_path("ocean@v1", write_step("v1", rank), rank)
    cluster.run_command("seal", "ocean@v1")
    if MODE == "lost":
        cluster.run_command("replicate", "ocean@v1", "--copies=2")
    parent = [] if IS_CONTROL else ["--parent=ocean@v1"]
    cluster.publish_path("ocean@v2", write_step("v2", "a"), "a", *parent)
    options = ["--expect-files=2", f"--expect-bytes={FILE_BYTES + MIB}"]
    if MODE == "lost":
        cluster.publish_path("ocean@v2", write_step("v2", "b"), "b", *parent)
        cluster.kill_server("b")
        options.append("--ignore-lost-parts")
    else:
        publisher = cluster.start_command("publish", "ocean@v2", write_step("v2", "b"), "--node", cluster.directory / "b", *parent)
        wait_until(lambda: any((cluster.directory / "b").glob("incoming/*.hashes")), "hashing of the second publisher")
        publisher.kill()
        assert publisher.wait() == -9, "the publisher has ended before the signal"
        time.sleep(1)
        assert cluster.run_as(cluster.config, "seal", "ocean@v2").returncode == 2, "a seal without totals has not failed"
    if cluster.run_as(cluster.config, "seal", "ocean@v2", *options).returncode:
        return
    steps = [cluster.run_command("get", "ocean@v2", f"rank-{rank}.bin", "--range=0:2", "-o", "-").stdout for rank in "ab"]
    yield f"the seal exits with 0, and the files of ocean@v2 are from the steps {steps}"


run_reproduction(find_violations)

"""`--skip-unchanged` must inherit a file only if the node serves the parent's content from the same path (docs/publishing.md).

Trigger: two ranks publish each step with the command of docs/running-models.md. Rank 1 stays on node c. Rank 0 runs on node a,
except in step 1. VARIANT=node (default): it then runs on node b with the same directory, and b is lost afterwards.
VARIANT=path: it then runs on node a from a copy of its directory, which is deleted afterwards.
Expected: steps 2 and 3 have the intact file of rank 0. CONTROL=1 omits --skip-unchanged from step 2 on.
"""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, get_parameter, run_reproduction
from harness.storage import start_cluster
from harness.upgrades import run_logged


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", "c")
    directories, content = [cluster.directory / f"rank-{rank}" for rank in range(2)], generate_bytes(100_000)
    for directory in directories:
        directory.mkdir()
    (directories[0] / "a").write_bytes(content)
    time.sleep(3)

    def publish_step(step: int, first_directory: Path, first_node: str, skip_unchanged: bool = True) -> None:
        options = ["--parent=run@latest", *["--skip-unchanged"] * skip_unchanged] if step else []
        for rank, (path, node) in enumerate([(first_directory, first_node), (directories[1], "c")]):
            (path / f"history-{rank}-{step}").write_bytes(generate_bytes(1000, step + 1))
            time.sleep(1)
            arguments = [f"run@step-{step}", path, "--node", cluster.directory / node, f"--part={rank}/2", *options]
            assert not run_logged(cluster, "publish", *arguments).returncode
        cluster.run_command("seal", f"run@step-{step}")

    publish_step(0, directories[0], "a")
    if get_parameter("VARIANT", "node") == "node":
        publish_step(1, directories[0], "b")
        node_id = cluster.get_node_id("b")
        cluster.stop_node("b")
        run_logged(cluster, "forget-node", node_id)
    else:
        copy = shutil.copytree(directories[0], cluster.directory / "copy")
        publish_step(1, copy, "a")
        shutil.rmtree(copy)
    for step in (2, 3):
        publish_step(step, directories[0], "a", not IS_CONTROL)
        if status := cluster.download_file(f"run@step-{step}", content, 35):
            yield f"step {step}: `cep get` of the intact file `a` has the status {status}"


run_reproduction(find_violations)

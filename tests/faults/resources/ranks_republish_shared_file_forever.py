"""`--skip-unchanged` must inherit a file that no rank has changed since the previous steps (docs/running-models.md).

Trigger: two ranks have equal copies of `grid`, and the dataset has the target 2. Before step 1, rank 1 writes its copy again.
Expected: from step 3 on, no rank publishes `grid`, and repair copies it no more. CONTROL=1 does not write it again.
"""

import re
import time
from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster
from harness.upgrades import run_logged

GRID = generate_bytes(8 * MIB)


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", scheduler_count=1)
    cluster.run_command("dataset", "set", "run", "--copies=2")
    directories = [cluster.directory / f"rank-{rank}" for rank in range(2)]
    for directory in directories:
        directory.mkdir()
        (directory / "grid").write_bytes(GRID)
    for step in range(7):
        if step == 1 and not IS_CONTROL:
            (directories[1] / "grid").write_bytes(GRID)
        for rank, directory in enumerate(directories):
            (directory / f"history-{rank}-{step}").write_bytes(generate_bytes(1000, 2 * step + rank))
        time.sleep(1)
        options = ["--parent=run@latest", "--skip-unchanged"] if step else []
        for rank, node in enumerate("ab"):
            arguments = [f"run@step-{step}", directories[rank], "--node", cluster.directory / node, f"--part={rank}/2", *options]
            byte_count = int(re.search(r"(\d+) bytes", run_logged(cluster, "publish", *arguments).stdout)[1])
            if step >= 3 and byte_count >= len(GRID):
                yield f"step {step}: rank {rank} publishes the unchanged `grid` again"
        cluster.run_command("seal", f"run@step-{step}")
        time.sleep(2)
    time.sleep(5)
    pinned_bytes = sum(path.stat().st_size for path in cluster.directory.glob("*/versions/*/*.data"))
    print(f"{pinned_bytes} pinned bytes")
    if pinned_bytes > 3 * len(GRID):
        yield f"repair has stored {pinned_bytes // len(GRID)} copies of `grid`"


run_reproduction(find_violations)

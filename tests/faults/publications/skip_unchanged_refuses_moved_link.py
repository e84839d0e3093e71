"""`--skip-unchanged --part` must publish a symbolic link that now leads to a file of an earlier step (docs/running-models.md).

Trigger: two ranks have no file in common. In each step, rank 0 writes a checkpoint and points `restart` to the previous one.
Expected: every step is sealed, and `restart` has the content of its target. CONTROL=1 omits --skip-unchanged.
"""

import time
from collections.abc import Iterator

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster
from harness.upgrades import run_logged


def find_violations() -> Iterator[str]:
    cluster = start_cluster("a", "b", scheduler_count=1)
    directories = [cluster.directory / f"rank-{rank}" for rank in range(2)]
    link = directories[0] / "restart"
    for step in range(4):
        for rank, directory in enumerate(directories):
            directory.mkdir(exist_ok=True)
            (directory / f"checkpoint-{rank}-{step}").write_bytes(generate_bytes(1000, 2 * step + rank))
        link.unlink(missing_ok=True)
        link.symlink_to(f"checkpoint-0-{max(step - 1, 0)}")
        time.sleep(1)
        options = ["--parent=run@latest", *["--skip-unchanged"] * (not IS_CONTROL)] if step else []
        for rank, node in enumerate("ab"):
            arguments = [f"run@step-{step}", directories[rank], "--node", cluster.directory / node, f"--part={rank}/2", *options]
            if (result := run_logged(cluster, "publish", *arguments)).returncode:
                yield f"step {step}: rank {rank} exits with {result.returncode}: {result.stderr.strip()}"
                return
        cluster.run_command("seal", f"run@step-{step}")
        output = cluster.directory / f"output-{step}"
        cluster.run_command("get", f"run@step-{step}", "restart", "-o", output)
        if output.read_bytes() != link.read_bytes():
            yield f"step {step}: `restart` has other content than its target"


run_reproduction(find_violations)

"""Publishes steps of two ranks that disagree about one file."""

import time
from collections.abc import Iterator

from harness.script import IS_CONTROL
from harness.storage import start_cluster
from harness.upgrades import run_logged


def find_alternating_content(keeps_history: bool) -> Iterator[str]:
    """Rewrite one rank's copy of a shared file. With `keeps_history`, each step also has files that later steps inherit."""
    cluster = start_cluster("a", "b")
    directories, contents = [cluster.directory / f"rank-{rank}" for rank in range(2)], []
    for directory in directories:
        directory.mkdir()
        (directory / "a").write_bytes(b"old")
    for step in range(5):
        if step == 1:
            (directories[1] / "a").write_bytes(b"new")
        time.sleep(1)
        options = ["--parent=run@latest", *["--skip-unchanged"] * (not IS_CONTROL)] if step else []
        for rank, node in enumerate("ab"):
            (directories[rank] / f"history-{rank}-{step if keeps_history else 0}").write_bytes(b"values")
            arguments = [f"run@step-{step}", directories[rank], "--node", cluster.directory / node, f"--part={rank}/2", *options]
            assert not run_logged(cluster, "publish", *arguments).returncode
        if (result := run_logged(cluster, "seal", f"run@step-{step}")).returncode:
            assert result.returncode == 2 and "disagree" in result.stderr
            return
        output = cluster.directory / f"output-{step}"
        cluster.run_command("get", f"run@step-{step}", "a", "-o", output)
        contents.append(output.read_bytes())
    if len(set(contents[1:])) > 1:
        yield f"the steps have {contents}"

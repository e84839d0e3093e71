"""The seal treats a skipped file like a published one (docs/publishing.md), so it refuses only publishers that disagree.

Triggers: a directory follows a single file of the same publisher. A file follows the directory of its `--part`
on a node with two parts. Another node publishes the same content of a file that the parent has in two segments.
Expected: each seal succeeds. CONTROL=1 leaves out `--skip-unchanged`.
"""

from collections.abc import Iterator

from harness.recorder import generate_bytes
from harness.script import run_reproduction
from harness.skipped_files import SKIP_OPTIONS, write_files
from harness.storage import start_cluster
from harness.upgrades import run_logged


def find_violations() -> Iterator[str]:
    cluster, content = start_cluster("a", "b", scheduler_count=1), generate_bytes(100_000)
    directory = write_files(cluster.directory / "run", a=content)
    others = write_files(cluster.directory / "others", changed=b"changed", equal=content, piece=content[:32_768])
    cluster.publish_path("run@root", directory, "a")
    cluster.publish_path("run@root", others / "piece", "b", "--as=a", "--offset=0", f"--file-size={len(content)}")
    cluster.run_command("seal", "run@root")
    cases = {
        "order": [(others / "changed", "a", "--as=a"), (directory, "a", *SKIP_OPTIONS)],
        "parts": [
            (directory, "a", "--part=0/2", *SKIP_OPTIONS),
            (others / "piece", "a", "--part=1/2"),
            (others / "changed", "a", "--part=0/2", "--as=a"),
        ],
        "cuts": [(directory, "a", *SKIP_OPTIONS), (others / "equal", "b", "--as=a")],
    }
    for name, publications in cases.items():
        cluster.publish_path(f"run@{name}", others / "piece", "b", "--parent=run@root")
        for arguments in publications:
            cluster.publish_path(f"run@{name}", *arguments, "--parent=run@root")
        if run_logged(cluster, "seal", f"run@{name}").returncode:
            yield f"the seal of run@{name} has failed"


run_reproduction(find_violations)

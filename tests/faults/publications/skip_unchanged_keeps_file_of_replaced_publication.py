"""A publication replaces the whole earlier one of the same path, also through a symbolic link (docs/publishing.md).

Trigger: a link is published with `--skip-unchanged --remove-missing`, moved to a directory without `a`, and published again.
Expected: the version equals the second directory. CONTROL=1 leaves out `--skip-unchanged`.
"""

from collections.abc import Iterator

from harness.script import run_reproduction
from harness.skipped_files import SKIP_OPTIONS, download_files, write_files
from harness.storage import start_cluster


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder", scheduler_count=1)
    link, expected = cluster.directory / "current", {"b": b"new", "c": b"added"}
    link.symlink_to(write_files(cluster.directory / "first", a=b"old", b=b"old"))
    cluster.publish_path("run@step-0", link, "holder")
    cluster.run_command("seal", "run@step-0")
    options = ["--parent=run@step-0", "--remove-missing", *SKIP_OPTIONS]
    cluster.publish_path("run@step-1", link, "holder", *options)
    link.unlink()
    link.symlink_to(write_files(cluster.directory / "second", **expected))
    cluster.publish_path("run@step-1", link, "holder", *options)
    cluster.run_command("seal", "run@step-1")
    if (actual := download_files(cluster, "run@step-1")) != expected:
        yield f"the version has {actual} in place of {expected}"


run_reproduction(find_violations)

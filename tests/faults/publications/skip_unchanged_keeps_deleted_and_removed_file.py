"""The seal treats a skipped file like a published one (docs/publishing.md), so it never keeps one that was deleted and removed.

Trigger: a publication skips the file `a` of a child's own layer. The file is then deleted, and named by `--remove` without a path.
Expected: the seal exits with 2, and succeeds without `a` after another publication. CONTROL=1 leaves out `--skip-unchanged`.
"""

from collections.abc import Iterator

from harness.script import run_reproduction
from harness.skipped_files import SKIP_OPTIONS, download_files, write_files
from harness.storage import start_cluster
from harness.upgrades import run_logged


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder", scheduler_count=1)
    directory = write_files(cluster.directory / "run", b=b"b", c=b"c")
    cluster.publish_path("run@step-0", directory, "holder")
    cluster.run_command("seal", "run@step-0")
    cluster.publish_path("run@step-1", write_files(directory, a=b"a"), "holder", "--parent=run@step-0", *SKIP_OPTIONS)
    cluster.run_command("seal", "run@step-1")
    options = ["--parent=run@step-1", *SKIP_OPTIONS]
    cluster.publish_path("run@step-2", write_files(directory, d=b"d"), "holder", *options)
    (directory / "a").unlink()
    cluster.run_command("publish", "run@step-2", "--parent=run@step-1", "--remove=a", "--remove=c")
    if (status := run_logged(cluster, "seal", "run@step-2").returncode) != 2:
        yield f"the seal has the status {status}, and the files are {cluster.run_command('ls', 'run@step-2').stdout}"
        return
    cluster.publish_path("run@step-2", directory, "holder", *options)
    cluster.run_command("seal", "run@step-2")
    if (actual := download_files(cluster, "run@step-2")) != {"b": b"b", "c": b"c", "d": b"d"}:
        yield f"the version has {actual}"


run_reproduction(find_violations)

"""A version that is published and sealed after a restore must be readable.

Trigger: the schedulers' backup is taken while `run@step-0` is open. That version is sealed, and gets the child `run@step-1`.
After the restore, the model's directory, which has gained a file, is published into the open `run@step-0` again, and sealed. With
MODE=drain, only `b` has the lost child, and `a` is drained to `b` and stopped.
Expected: the download has all files. CONTROL=1 publishes no child before the restore.
"""

import os

from harness.access import start_cluster
from harness.recorder import MIB
from harness.script import IS_CONTROL, get_parameter, run_reproduction

ROOT = "run@step-0"
IS_DRAINED = get_parameter("MODE", "read") == "drain"


def find_violations():
    cluster, files = start_cluster("a", "b"), {name: os.urandom(MIB) for name in ("history-0.nc", "history-1.nc", "mesh.nc")}
    output = cluster.write_tree("model", {name: files[name] for name in ("history-0.nc", "mesh.nc")})
    cluster.publish_path(ROOT, output, "a")
    cluster.create_backups("backup")
    cluster.run_command("seal", ROOT)
    cluster.write_tree("model", {"history-1.nc": files["history-1.nc"]})
    if not IS_CONTROL:
        cluster.publish_path("run@step-1", output / "history-1.nc", "b" if IS_DRAINED else "a", "--parent=run@latest")
        cluster.run_command("seal", "run@step-1")
    cluster.restore_cluster("backup", "a", "b")
    cluster.publish_path(ROOT, output, "a")
    cluster.run_command("seal", ROOT)
    if IS_DRAINED:
        assert cluster.download_tree(cluster.config, ROOT, "--timeout=40s") == (0, files), (
            "the version is unreadable before the drain"
        )
        if cluster.run_as(cluster.config, "drain", "a").returncode:
            return
        cluster.kill_server("a")
    status, actual = cluster.download_tree(cluster.config, ROOT, "--timeout=40s")
    if status or actual != files:
        yield f"the download exits with {status}, and a scrub with {cluster.run_as(cluster.config, 'scrub', ROOT).returncode}"


run_reproduction(find_violations)

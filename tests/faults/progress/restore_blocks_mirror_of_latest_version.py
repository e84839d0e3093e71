"""After a restore, an unfinished download of `NAME@latest` never resolves the alias again, also with `--overwrite`.

Trigger: a mirror runs `cep get run@latest --update`, as in docs/running-models.md. During one update, a restore of the
schedulers loses the version that it reads, run@s1. The model then seals run@s2.
Expected: the next runs bring the mirror to run@s2. CONTROL=1 removes run@s1 with `cep rm` instead.
"""

from harness.access import start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    cluster = start_cluster("holder")
    mirror = cluster.directory / "mirror"
    files = {"history-0": generate_bytes(MIB, 1), "grid": generate_bytes(100, 2)}
    cluster.publish_tree("run@s0", files, "holder")
    cluster.run_command("get", "run@latest", "-o", mirror, "--update")
    cluster.create_backups("backup")
    cluster.publish_tree("run@s1", {"history-1": generate_bytes(30 * MIB, 3)}, "holder", "--parent=run@latest")
    run = cluster.start_get("run@latest", "mirror", b"", "--update", "--download-limit=1MB")
    wait_until(lambda: run.get_maximum("received_bytes") > MIB, "progress")
    if IS_CONTROL:
        cluster.run_command("rm", "run@s1")
    else:
        cluster.restore_cluster("backup", "holder")
    wait_until(run.get_summary, "end of the update")
    assert run.get_summary()["state"] != "complete" and list(cluster.list_versions()) == ["run@s0"]

    added = {"history-2": generate_bytes(MIB, 4)}
    cluster.publish_tree("run@s2", added, "holder", "--parent=run@latest")
    for option in ("--update", "--update", "--overwrite"):
        result = cluster.run_as(cluster.config, "get", "run@latest", "-o", mirror, option)
        if not result.returncode and {path.name: path.read_bytes() for path in mirror.iterdir()} == files | added:
            return
        yield f"`cep get run@latest {option}` exits with {result.returncode}: {result.stderr.splitlines()[-1]}"


run_reproduction(find_violations)

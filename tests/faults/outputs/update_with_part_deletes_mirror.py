"""`--update` with a part of a version must not delete the rest of a mirror of the whole version.

Expected: status 2 and an unchanged mirror. A glob that happens to match a whole version still follows the later ones.
CONTROL=1 updates the mirror to the whole version.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    cluster = start_cluster()
    publish_files(cluster, "run@1", {"ocean/day-1": b"1", "ocean/day-2": b"2"})
    outputs = [cluster.directory / name for name in ("named", "latest", "dot", "slash", "latest-dot", "glob")]
    commands = (["run@1"], ["run@latest"], ["run@1", "."], ["run@1", "/"], ["run@latest", "./"], ["run@latest", "ocean/*"])
    for output, arguments in zip(outputs, commands, strict=True):
        assert run_get(cluster, *arguments, "--output", output)[0] == 0
    publish_files(cluster, "run@2", {"ice/day-2": b"3", "ocean/day-1": b"1", "ocean/day-3": b"4"})
    for output in outputs[:-1]:
        status = run_get(cluster, "run@2", *([] if IS_CONTROL else ["ice/*"]), "--output", output, "--update")[0]
        if status != (0 if IS_CONTROL else 2) or not (output / "ocean/day-1").exists():
            yield f"the update of {output.name} exits with {status}, and leaves {list(output.iterdir())}"
    status, summary = run_get(cluster, "run@latest", "ocean/*", "--output", outputs[-1], "--update")
    if status:
        yield f"the update with the same glob exits with {status}: {summary}"


run_reproduction(find_violations)

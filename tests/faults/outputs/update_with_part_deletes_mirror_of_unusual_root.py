"""`--update` with a part of a version deletes the rest of a mirror that was made with another spelling of the root.

Expected: status 2 and an unchanged mirror. CONTROL=1 updates the mirror to the whole version.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.script import IS_CONTROL, run_reproduction

COMMANDS = [["run@1", "//"], ["run@latest", "././"], ["run@1", ".//./"], ["run@1", ".", "ocean"], ["run@latest", "**"]]


def find_violations():
    cluster = start_cluster()
    publish_files(cluster, "run@1", {"ocean/day-1": b"1", "ocean/day-2": b"2"})
    outputs = [cluster.directory / f"mirror-{index}" for index in range(len(COMMANDS))]
    for output, arguments in zip(outputs, COMMANDS, strict=True):
        assert run_get(cluster, *arguments, "--output", output)[0] == 0
    publish_files(cluster, "run@2", {"ice/day-2": b"3", "ocean/day-1": b"1", "ocean/day-3": b"4"})
    for output, arguments in zip(outputs, COMMANDS, strict=True):
        status = run_get(cluster, "run@2", *([] if IS_CONTROL else ["ice/*"]), "--output", output, "--update")[0]
        if status != (0 if IS_CONTROL else 2) or not (output / "ocean/day-1").exists():
            yield f"the update of {arguments} exits with {status}, and leaves {list(output.iterdir())}"
        if status := run_get(cluster, "run@2", *arguments[1:], "--output", output, "--update")[0]:
            yield f"the update with the paths of {arguments} exits with {status}"


run_reproduction(find_violations)

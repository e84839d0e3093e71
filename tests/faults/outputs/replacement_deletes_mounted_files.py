"""`--overwrite` and `--update` must not delete a file system that is mounted in the output, or the working directory.

Trigger: a directory of the user is bind-mounted in the output, before or during the transfer.
Or the command runs inside the output.
Expected: status 2, and no file is lost. CONTROL=1 leaves out the mounts, and runs outside the output.
"""

import shutil
import subprocess

from harness import recorder
from harness.downloads import mount_filesystem, publish_files, run_get, start_cluster
from harness.recorder import generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction

EXPECTED_STATUS = 0 if IS_CONTROL else 2


def find_violations():
    cluster = start_cluster()
    publish_files(cluster, "run@1", {"a": b"first", "history/b": b"first"})
    publish_files(cluster, "run@2", {"a": generate_bytes(500_000), "history/b": b"second"})
    for option, is_during_transfer in [
        (option, is_during) for option in ("--overwrite", "--update") for is_during in (False, True)
    ]:
        output = cluster.directory / f"mirror {option}-{is_during_transfer}"
        archive = output.with_name(f"archive{option}-{is_during_transfer}")
        assert run_get(cluster, "run@1", "--output", output)[0] == 0
        shutil.copytree(output / "history", archive)
        if not IS_CONTROL and not is_during_transfer:
            mount_filesystem(archive, output / "history", "--bind")
        run = cluster.start_get("run@2", output, None, option, "--download-limit=100kB")
        if not IS_CONTROL and is_during_transfer:
            wait_until(lambda run=run: run.get_maximum("received_bytes"), "received bytes")
            mount_filesystem(archive, output / "history", "--bind")
        if (status := run.process.wait(120)) != EXPECTED_STATUS or not (archive / "b").exists():
            yield f"{option} exits with {status}, and leaves {list(archive.iterdir())} of the mounted directory"

    output = cluster.directory / "results"
    for working_directory, path in [
        (output, "../results"),
        (output / "history", output),
        (cluster.directory, "results/../results"),
    ]:
        shutil.rmtree(output, ignore_errors=True)
        (output / "history").mkdir(parents=True)
        (output / "notes").write_text("notes")
        command = [
            recorder.BINARY,
            "--config",
            cluster.config,
            "get",
            "run@1",
            "--overwrite",
            "--output",
            output if IS_CONTROL else path,
        ]
        result = subprocess.run(command, cwd=cluster.directory if IS_CONTROL else working_directory, capture_output=True, text=True)
        if result.returncode != EXPECTED_STATUS or (output / "notes").exists() == IS_CONTROL:
            yield f"--overwrite of {path} in {working_directory.name} exits with {result.returncode}: {result.stderr}"


run_reproduction(find_violations)

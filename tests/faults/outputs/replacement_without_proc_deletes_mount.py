"""Without `/proc`, `--overwrite` and `--update` delete the files of a directory that is mounted within the output.

Trigger: `cep get` runs in a mount namespace whose `/proc` is empty, and the output contains a bind mount of its own file system.
Expected: status 2, and the mounted files stay. An output without a mount point is replaced. CONTROL=1 keeps `/proc`.
"""

import subprocess

from harness import downloads, recorder, script

HIDING_PREFIX = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /proc && exec "$@"', "sh"]


def find_violations():
    cluster = downloads.start_cluster()
    downloads.publish_files(cluster, "run@1", {"ice/a": b"1", "ocean/deep/a": b"2"})
    downloads.publish_files(cluster, "run@2", {"ice/a": b"3", "ocean/deep/a": b"4"})

    def run_get(*arguments):
        command = [*([] if script.IS_CONTROL else HIDING_PREFIX), recorder.BINARY, "--config", cluster.config, "get", *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    for option in ("--overwrite", "--update"):
        output, source = cluster.directory / f"mirror{option}", cluster.directory / f"source{option}"
        for arguments in (["run@2"], ["run@1", option]):
            if (result := run_get(*arguments, "-o", output)).returncode:
                yield f"{arguments} without a mount point exits with {result.returncode}: {result.stderr}"
        source.mkdir()
        (source / "a").write_bytes(b"2")
        downloads.mount_filesystem(source, output / "ocean/deep", "--bind")
        result = run_get("run@2", option, "-o", output)
        if result.returncode != 2 or "is mounted at" not in result.stderr or not (source / "a").exists():
            yield f"{option} exits with {result.returncode}, and leaves {list(source.iterdir())}: {result.stderr}"


script.run_reproduction(find_violations)

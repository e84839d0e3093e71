"""`cep get --update` of a tree in a lower layer of an overlay always fails, as for a mirror that is part of a container image.

Trigger: the output and its state are in the lower layer of an overlay without `redirect_dir`, which is the default of Docker.
Expected: the update completes, or is refused before the transfer with an error that says what to do.
After that remedy, it completes. overlayfs refuses to rename such a directory with EXDEV.
CONTROL=1 mounts the overlay with `redirect_dir=on`.
"""

import json
import subprocess

from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        versions = [cluster.create_version(write_files(cluster, {"a": b"a" * 100, "b": content})) for content in (b"1", b"2")]
        lower, upper, work, merged = (cluster.create_directory() for _ in range(4))
        cluster.run_command("get", versions[0], "--output", lower / "mirror")
        options = f"lowerdir={lower},upperdir={upper},workdir={work},redirect_dir={'on' if IS_CONTROL else 'off'}"
        subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", merged], check=True)
        try:
            arguments = ["get", versions[1], "--output", merged / "mirror", "--update", "--json"]
            results = [cluster.run_command(*arguments, check=False)]
            summary = json.loads(results[0].stdout.splitlines()[-1])
            if results[0].returncode == 2 and "cp -a" in summary["error"] and not summary["received_bytes"]:
                cluster.run_command("verify", merged / "mirror")
                subprocess.run("cp -a mirror copy && rm -r mirror && mv copy mirror", shell=True, cwd=merged, check=True)
            results.append(cluster.run_command(*arguments, check=False))
            content = (merged / "mirror/b").read_bytes()
        finally:
            subprocess.run(["umount", merged], check=True)
        if results[-1].returncode or content != b"2":
            statuses = [result.returncode for result in results]
            yield f"two updates have exited with {statuses}, and the output has {content}: {results[-1].stderr.strip()[-200:]}"


run_reproduction(find_violations)

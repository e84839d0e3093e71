"""Publishes files, and runs `cep get` to its end. Needs root."""

import atexit
import json
import subprocess

from harness import recorder


def start_cluster(holder_count=1, scheduler_count=1):
    """Return a cluster with the holders `holder-0`, `holder-1` and so on, in private namespaces."""
    recorder.enter_namespaces()
    cluster = recorder.Cluster(scheduler_count)
    for index in range(holder_count):
        cluster.add_holder(f"holder-{index}")
    return cluster


def publish_files(cluster, version, files, holder="holder-0", is_sealed=True):
    """Publish `files`, a dictionary of names and contents, on `holder`."""
    root = cluster.directory / f"{version}-{holder}"
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)
    cluster.publish_path(version, root, holder)
    if is_sealed:
        cluster.run_command("seal", version)


def run_get(cluster, *arguments):
    """Run `cep get --json` to its end, and return its exit status and its last line."""
    result = cluster.run_command("get", "--json", *arguments, check=False)
    lines = [json.loads(line) for line in result.stdout.splitlines() if line.startswith("{")]
    return result.returncode, lines[-1] if lines else {}


def mount_filesystem(source, mount_point, *options):
    """Mount `source` until this process exits."""
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", *options, source, mount_point], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", mount_point], capture_output=True)

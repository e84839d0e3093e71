"""Many holders, memory figures, a blocking file system and a full request table. Needs root."""

import atexit
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.recorder import pin_to_cores, wait_until
from harness.script import PYTHON


def add_holders(cluster, names, *options, prefix=()):
    """Start the nodes `names` concurrently, on three cores, which limits their threads."""
    for name in names:
        cluster._add_server("node", name, [*prefix, *pin_to_cores(-1, -2, -3)], options)
    def list_alive():
        return {x["name"] for x in cluster.get_status().get("nodes") or [] if x["is_alive"]}
    wait_until(lambda: list_alive() >= set(names), "registration of all nodes")


def publish_columns(cluster, version, data, names, column_bytes):
    """Publish `data` as rows in which each node of `names` holds one column, and seal."""
    row_bytes = column_bytes * len(names)

    path = cluster.directory / f"{version}.data"
    path.write_bytes(data)

    def publish_column(index):
        selection = cluster.directory / f"{version}-{index}.csv"
        row = f"{index * column_bytes},{column_bytes},{row_bytes},{len(data) // row_bytes}"
        selection.write_text(f"offset,length,stride,count\n{row}\n")
        cluster.publish_path(version, path, names[index], "--as=a", "--selection", selection)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(publish_column, range(len(names))))
    cluster.run_command("seal", version)


def read_memory_bytes(process, field="VmRSS"):
    with open(f"/proc/{process.pid}/status") as file:
        return next(int(line.split()[1]) << 10 for line in file if line.startswith(field))


def mount_blocking_filesystem(cluster, name, *options):
    """Mount `blocking_filesystem.py` at `name` in the cluster's directory, and return its flag path."""
    source, mount_point, flag_path = (cluster.directory / f"{name}{x}" for x in (".source", "", ".flag"))
    source.mkdir()
    mount_point.mkdir()
    script = Path(__file__).with_name("blocking_filesystem.py")
    cluster.processes[name] = subprocess.Popen([PYTHON, script, source, mount_point, flag_path, *options])
    wait_until(mount_point.is_mount, "mount")
    atexit.register(subprocess.run, ["umount", "--lazy", mount_point])
    return flag_path


def fill_request_table(cluster, version, request_count=512_000):
    """Register requests of `version`, whose holder is dead, from clients that crash, until `request_count` are active."""
    program = (
        "import cep, os, sys, time; client = cep.Client(sys.argv[1], no_relay=True);"
        "streams = [client.stream(sys.argv[2]) for _ in range(4000)]; time.sleep(5); os._exit(0)"
    )
    for _ in range(60):
        for process in [subprocess.Popen([PYTHON, "-c", program, cluster.config, version]) for _ in range(6)]:
            process.wait()
        if (cluster.get_status().get("request_counts") or {}).get("active", 0) >= request_count:
            return
    raise AssertionError("the request table is not full")

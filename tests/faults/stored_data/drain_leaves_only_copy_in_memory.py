"""A drain exits with 0 while the only other copy is on storage that a reboot clears.

Trigger: for each kind of volatile storage, one node has its data directory there, and another a published replica.
Expected: the status counts no such copy, also after a restart. The drain fails until a node has a disk, and then pins
there. The same stacks over a disk count, and so does memory with `--trust-volatile-storage`.
VARIANT selects one kind. CONTROL=1 runs only the durable ones.
"""

import shutil

from harness.recorder import MIB, generate_bytes, run_shell, wait_until
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter
from harness.storage import start_cluster

# Each script mounts `mount`. `memory` is a tmpfs, and `disk` a directory on the disk.
FUNCTIONS = """
mount_image() { truncate -s 320M "$1"; mkfs.$2 -q "$1" >/dev/null; mount -o loop "$1" "$3"; }
mount_overlay() {
    mkdir -p "$1/lower" "$2/upper" "$2/work"
    mount -t overlay -o "lowerdir=$1/lower,upperdir=$2/upper,workdir=$2/work$3" none mount
}
"""
VOLATILE_SCRIPTS = {
    "tmpfs": "mount -t tmpfs none mount",
    "ramfs": "mount -t ramfs none mount",
    "overlay": 'mount_overlay "$PWD/disk" "$PWD/memory/a b"',
    "overlay-relative": "mount_overlay disk memory",
    "overlay-hidden": "mount_overlay $PWD/disk $PWD/memory; umount --lazy memory",
    "overlay-option": "mount_overlay $PWD/disk $PWD/disk ,volatile",
    "loop": "mount_image memory/image ext4 mount",
    "loop-deleted": "mount_image disk/image ext4 mount; rm disk/image",
    "loop-nested": "mount_image memory/image xfs disk; mount_image disk/image ext4 mount",
    "overlay-loop": "mount_image memory/image ext4 disk; mount_overlay $PWD/disk $PWD/disk",
    "btrfs": "mount_image memory/image btrfs mount",
}
COUNTED_SCRIPTS = {
    "disk-overlay": "mount_overlay $PWD/disk $PWD/disk",
    "disk-overlay-relative": "mount_overlay disk disk",
    "disk-loop": "mount_image disk/image xfs mount",
    "disk-btrfs": "mount_image disk/image btrfs mount",
    "trusted": "mount -t tmpfs none mount",
}
DATA = generate_bytes(MIB)
cluster, problems = start_cluster("retired", scheduler_count=1), []


def mount_storage(kind, script):
    """Return the mount point, or None if this machine lacks that kind of storage."""
    if "btrfs" in kind and not shutil.which("mkfs.btrfs"):
        print(f"skipping {kind}")
        return None
    directory = cluster.directory / f"storage-{kind}"
    run_shell(f"mkdir {directory}; cd {directory}; mkdir disk memory mount; mount -t tmpfs none memory{FUNCTIONS}{script}")
    return directory / "mount"


def add_nodes(kind, mount_point):
    """Add a node with its data directory on `mount_point`, and one with a replica there. Each has its own version."""
    (mount_point / "node").mkdir()
    (cluster.directory / f"directory-{kind}").symlink_to(mount_point / "node")
    for node, path in ((f"directory-{kind}", cluster.directory / f"{kind}.bin"), (f"file-{kind}", mount_point / "a")):
        cluster.add_holder(node, *["--trust-volatile-storage"] * (kind == "trusted"))
        path.write_bytes(DATA)
        cluster.publish_path(f"ocean@{node}", path, node, "--as=a")
        cluster.publish_file(f"ocean@{node}", DATA, "retired")
        yield node


def count_pinned_bytes(node):
    return sum(holding["pinned_bytes"] for holding in cluster.list_holdings(node))


def check_status(nodes, expected_bytes):
    for node in nodes:
        if cluster.get_availability(f"ocean@{node}") != {"single_copy_bytes": expected_bytes, "unavailable_bytes": 0}:
            problems.append(f"the status miscounts the copy of {node}")


def start_nodes(scripts):
    kinds = [kind for kind in scripts if get_parameter("VARIANT", kind) == kind]
    mount_points = {kind: mount_storage(kind, scripts[kind]) for kind in kinds}
    return [node for kind, path in mount_points.items() if path for node in add_nodes(kind, path)]


volatile_nodes = [] if IS_CONTROL else start_nodes(VOLATILE_SCRIPTS)
file_nodes = [node for node in volatile_nodes if node.startswith("file-")]
check_status(volatile_nodes, len(DATA))
for node in file_nodes:
    cluster.kill_server(node)
wait_until(lambda: not any(map(cluster.is_node_alive, file_nodes)), "dead state of the nodes with a disk")
if volatile_nodes:
    status, summary = cluster.run_json("drain", "retired")
    if status != 1 or summary["copied_bytes"] or "volatile storage" not in summary["error"]:
        problems.append("a drain to volatile nodes has not failed")
    cluster.run_command("drain", "retired", "--cancel")
for node in file_nodes:
    cluster.start_node(node)
    wait_until(lambda node=node: cluster.run_dry_run(f"ocean@{node}") == 0, f"announcement of {node}")
check_status(volatile_nodes, len(DATA))
counted_nodes = start_nodes(COUNTED_SCRIPTS)
check_status(counted_nodes, 0)
status, summary = cluster.run_json("drain", "retired")
if (status, summary["copied_bytes"]) != (0, len(volatile_nodes) * len(DATA)):
    problems.append(f"the drain has status {status}, and has copied {summary['copied_bytes']} bytes")
problems += [f"{node} has a pinned copy" for node in set(volatile_nodes) - set(file_nodes) if count_pinned_bytes(node)]
exit_with_verdict(bool(problems), "; ".join(problems))

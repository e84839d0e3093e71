"""Two files on two disks count as one copy if their inode numbers and birth times are equal.

Trigger: an image with one file is cloned, and the clone gets a new UUID. Two nodes publish that file of either image.
Expected: `cep replicate --copies 2` copies nothing. It copies the file if the clone keeps the UUID, which is the control.
"""

import shutil

from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

UUID_COMMANDS = {"ext4": "e2fsck -fp $IMAGE; tune2fs -U random", "xfs": "xfs_admin -U generate", "btrfs": "btrfstune -fu"}
cluster, problems = start_cluster("a", "b", scheduler_count=1), []
(cluster.directory / "file").write_bytes(generate_bytes(MIB))
# Btrfs cannot mount two volumes with one UUID on every kernel.
cases = [("ext4", False), ("xfs", False)] + [(kind, True) for kind in UUID_COMMANDS if not IS_CONTROL]
for kind, has_new_uuid in cases:
    if not shutil.which(f"mkfs.{kind}"):
        print(f"skipping {kind}")
        continue
    version, directory = f"{kind}@{has_new_uuid}", cluster.directory / f"{kind}-{has_new_uuid}"
    options = "loop,nouuid" if kind == "xfs" else "loop"
    run_shell(f"""mkdir {directory}; cd {directory}; mkdir a b; truncate -s 320M a.image; mkfs.{kind} -q a.image
        mount -o loop a.image a; cp ../file a/; umount a; cp --sparse=always a.image b.image
        IMAGE=b.image; {UUID_COMMANDS[kind] if has_new_uuid else "true"} b.image
        mount -o {options} a.image a; mount -o {options} b.image b""")
    identities = run_shell(f"stat -c '%i %W' {directory}/[ab]/file").splitlines()
    assert identities[0] == identities[1], f"the files have the inode numbers and birth times {identities}"
    for node in "ab":
        cluster.publish_path(version, directory / node / "file", node)
    cluster.run_command("seal", version)
    status, summary = cluster.run_json("replicate", version, "--copies=2")
    if (status, summary["copied_bytes"]) != (0, 0 if has_new_uuid else MIB):
        problems.append(f"{version}: status {status} after {summary['copied_bytes']} copied bytes")
exit_with_verdict(bool(problems), "; ".join(problems))

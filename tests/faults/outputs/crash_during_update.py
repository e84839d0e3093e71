"""`cep get --update` is killed at each of its changes to a directory, and the machine may then lose power.

Trigger: strace kills the update at the n-th call of each system call that renames, links, removes or syncs. The file system has
RENAME_EXCHANGE and hard links, or neither. CONTROL=1 only kills the update, and never cuts the power.
Expected: the output is wholly that of one version, and `cep verify` accepts it. Without RENAME_EXCHANGE it may be absent. A rerun
completes the same version or a newer one, and fetches no unchanged file.
Failure: a mixed or lost output, or a rerun that fails or fetches everything.
"""

import fcntl
import itertools
import os
import random
import struct
import subprocess

from harness import recorder
from harness.downloads import mount_filesystem, publish_files, run_get, start_cluster
from harness.recorder import run_shell
from harness.script import IS_CONTROL, exit_with_verdict

cluster, generator = start_cluster(), random.Random(1)
kept, grown = generator.randbytes(1_000_000), generator.randbytes(500_000)
versions = {
    "run@1": {"d/kept": kept, "grown": grown[:300_000], "removed": b"1"},
    "run@2": {"d/kept": kept, "grown": grown[:400_000], "d/new": b"2"},
    "run@3": {"d/kept": kept, "grown": grown, "d/new": b"3"},
}
for name, files in versions.items():
    publish_files(cluster, name, files)
disk, image = cluster.directory / "disk", cluster.directory / "disk.image"
run_shell(f"truncate -s 64M {image}; mkfs.ext4 -q -b 4096 {image}")
mount_filesystem(image, disk, "-o", "loop,data=writeback,noauto_da_alloc")
output, state = disk / "mirror", disk / "mirror.cep"


def cut_power():
    descriptor = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, NOLOGFLUSH
    os.close(descriptor)
    run_shell(f"umount {disk} && mount -o loop,data=writeback,noauto_da_alloc {image} {disk}")


def find_version():
    """Return the version that the output has, None without an output, and "mixed" otherwise."""
    if not output.exists():
        return None
    files = {str(path.relative_to(output)): path.read_bytes() for path in output.rglob("*") if path.is_file()}
    return next((name for name, expected in versions.items() if files == expected), "mixed")


def run_killed_update(call, index, has_exchange):
    """Return whether the update was killed."""
    injections = [f"{call}:signal=KILL:when={index}"] + ([] if has_exchange else ["renameat2:error=EINVAL", "linkat:error=EPERM"])
    command = ["strace", "-f", "-o", "/dev/null", f"-etrace={call},renameat2,linkat", *(f"-einject={text}" for text in injections)]
    command += [recorder.BINARY, "--config", cluster.config, "get", "run@2", "--output", output, "--update"]
    status = subprocess.run(command, capture_output=True).returncode
    assert status in (0, -9, 137), f"the update has exited with {status}"
    return status != 0


failures, seen_states, run_count = [], set(), 0
for has_exchange, calls in [
    (True, ["rename", "renameat2", "linkat", "unlink", "unlinkat", "fsync"]),
    (False, ["rename", "unlinkat"]),
]:
    for call, loses_power in itertools.product(calls, [False] if IS_CONTROL else [False, True]):
        for index in itertools.count(1):
            run_shell(f"rm -rf {output} {state}")
            assert run_get(cluster, "run@1", "--output", output)[0] == 0, "the first download has failed"
            is_killed = run_killed_update(call, index, has_exchange)
            if loses_power:
                cut_power()
            version, run_count = find_version(), run_count + 1
            seen_states.add((version, any(state.glob("exchange-*"))))
            allowed = ["run@2"] if not is_killed else ["run@1", "run@2"] + ([] if has_exchange else [None])
            is_verified = version is None or cluster.run_command("verify", output, check=False).returncode == 0
            target = ["run@2", "run@3"][run_count % 2]
            status, summary = run_get(cluster, target, "--output", output, "--update")
            leftovers = [*state.glob("exchange-*"), *state.glob("replaced"), *state.glob("*.previous")]
            has_recovered = status == 0 and find_version() == target and summary["received_bytes"] < len(grown) and not leftovers
            if version not in allowed or not is_verified or not has_recovered:
                failures.append(
                    f"{call} {index}, {has_exchange=}, {loses_power=}: {version}, {is_verified=}, {leftovers}, {summary}"
                )
            if not is_killed:
                break
print(f"{run_count} runs; states after the kill: {seen_states}", *failures, sep="\n")
assert failures or {("run@1", True), ("run@2", True)} <= seen_states, "no kill has hit both sides of the exchange"
exit_with_verdict(bool(failures), f"{len(failures)} crashes have damaged the output or its state")

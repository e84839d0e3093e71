"""The final check of a large payload makes another program wait, misses its write, or reads every byte again.

Trigger: while a download is paused, another program opens its payload for reading, or changes a byte through a mapping.
Expected: each `open` returns at once, and both outputs are correct. Only the changed payload is read again.
CONTROL=1 changes nothing.
"""

import ctypes
import mmap
import os
import re
import signal
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import MIB, generate_bytes, wait_for_runs, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

FAN_REPORT_FID = 0x200
# The proof of a small block needs the bytes of its neighbors in the same group.
MAX_READ_SHARE = 0.01

assert ctypes.CDLL(None).fanotify_init(FAN_REPORT_FID, os.O_RDONLY) >= 0, "fanotify is unavailable"
cluster = start_cluster()
expected = generate_bytes(32 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})


def read_start(payload):
    with open(os.open(payload, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
        return file.read(64)


def download(name, is_modified):
    """Return whether the output is correct, and the share of its payload that the worker has read."""
    payload, trace = cluster.directory / f"{name}.cep/payload", cluster.directory / f"{name}.trace"
    prefix = ["strace", "-f", "--seccomp-bpf", "-o", trace, "-P", payload, "--trace=pread64"]
    run = cluster.start_get("ocean@v1", name, expected, "--download-limit=16MB", "--no-relay", prefix=prefix)
    try:
        wait_until(lambda: payload.exists() and read_start(payload) == expected[:64], "first block")
        worker_id = int(Path(f"/proc/{run.process.pid}/task/{run.process.pid}/children").read_text())
        os.kill(worker_id, signal.SIGSTOP)
        read_start(payload)
        if is_modified:
            with open(os.open(payload, os.O_RDWR | os.O_NONBLOCK), "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
                pages[0] ^= 1
    except BlockingIOError:
        exit_with_verdict(True, "an open of the payload has to wait for the worker")
    os.kill(worker_id, signal.SIGCONT)
    wait_for_runs([run], 60)
    read_bytes = sum(map(int, re.findall(r"\) += (\d+)$", trace.read_text(), re.MULTILINE)))
    return run.process.wait(20) == 0 and run.verify_output(), read_bytes / len(expected)


is_correct, read_share = download("unchanged", False)
is_repaired, _ = download("changed", not IS_CONTROL)
has_bug = not is_correct or not is_repaired or read_share > MAX_READ_SHARE
exit_with_verdict(has_bug, f"{is_correct=}, {is_repaired=}, {read_share=:.4f}")

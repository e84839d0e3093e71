"""The mount's SIGBUS does not end some readers, whose call then returns short before a loss.

Trigger: the only holder of the second part of a file is killed. A `preadv` of 4 MiB starts 2 MiB before that part. A mount that
Yama restricts treats a plain `read` in the same way. The reader is PID 1 of a child PID namespace, as is the command of a
container, or it blocks all signals, as does a worker thread of many libraries.
Expected: with `--wait-for-holders=0`, a signal ends the reader.
Failure: the call returns fewer bytes. The kernel forces the SIGBUS of a page fault, but not that of `kill`.
CONTROL=1 runs ordinary readers.
"""

import signal
import subprocess
import sys

from harness.file_tree import MIB, create_content, publish_halves, start_mount
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

READER = """
import mmap, os, signal, sys
if sys.argv[2] == "blocked":
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
print(os.preadv(os.open(sys.argv[1], os.O_RDONLY), [mmap.mmap(-1, 4 << 20)], 0))
"""
# The prefix of the command, and the reader's signal mask.
CASES = {
    "PID 1": (["unshare", "--pid", "--fork", "--kill-child"], "default"),
    "blocked signals": ([], "blocked"),
}


def find_violations():
    with start_cluster(node_count=2) as cluster, start_mount(cluster, "--wait-for-holders=0") as mountpoint:
        publish_halves(cluster, "a@1", "a", create_content(4 * MIB), 2 * MIB)
        cluster.send_signal("node-1", signal.SIGKILL)
        readers = {}
        for name, case in CASES.items():
            prefix, mask = ([], "default") if IS_CONTROL else case
            command = ["prlimit", "--core=0", *prefix, sys.executable, "-c", READER, mountpoint / "a@1/a", mask]
            readers[name] = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        for name, reader in readers.items():
            output = reader.communicate(timeout=90)[0].strip()
            print(f"{name}: exit status {reader.returncode}, stdout {output!r}")
            # `unshare` may exit with 1 after the SIGKILL of its child.
            assert reader.returncode in (0, 1, -signal.SIGBUS, -signal.SIGKILL), f"the reader has exited with {reader.returncode}"
            if output or reader.returncode == 0:
                yield f"{name}: a read of {4 * MIB} bytes has returned {output}, and the reader has continued"


run_reproduction(find_violations)

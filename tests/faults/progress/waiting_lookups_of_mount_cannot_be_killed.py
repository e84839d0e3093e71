"""By default, processes that look up one path wait for a leader together, and each can be killed by itself.

Trigger: the scheduler is down for 50 s. Processes open, `lstat`, resolve and list uncached paths, an absent one too. The second
process of each kind gets SIGKILL, while the first goes on waiting. So does one that the mount cannot see.
Expected: the killed ones end at once. The others are reported every 30 s, and get the right answer after the outage.
CONTROL=1 keeps the scheduler.
"""

import contextlib
import signal
import subprocess
import sys
import time

from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import PID_NAMESPACE_PREFIX, start_observed_mount, stop_server
from harness.script import IS_CONTROL, run_reproduction

KILL_DEADLINE_S = 10
READER = "import os, sys; os.chdir(sys.argv[1]); print(flush=True); print({})"
# Each expression, and its value. The last one is in a version that the mount has not seen.
CALLS = {
    "open('d/a').read()": "1",
    "os.lstat('d/b').st_size": "2",
    "os.path.relpath(os.path.realpath('d/c', strict=True))": "d/c",
    "os.access('d/none', os.F_OK)": "False",
    "os.listdir('e')": "['f']",
    "open('../ocean@v2/d/a').read()": "1",
}


def start_readers(stack, directory):
    readers = {}
    for call in CALLS:
        readers[call] = subprocess.Popen([sys.executable, "-c", READER.format(call), directory], stdout=subprocess.PIPE, text=True)
        stack.callback(readers[call].kill)
        assert readers[call].stdout.readline() == "\n", "the reader has not started"
    return readers


def find_violations():
    with start_cluster() as cluster, contextlib.ExitStack() as stack:
        source = write_files(cluster, {"d/a": b"1", "d/b": b"22", "d/c": b"", "e/f": b""})
        version, _ = (cluster.create_version(source) for _ in range(2))
        mounts = [stack.enter_context(start_observed_mount(cluster, prefix=prefix)) for prefix in ([], PID_NAMESPACE_PREFIX)]
        for mount in mounts:
            assert len(list((mount.path / version).iterdir())) == 2
        with stop_server(cluster, "scheduler-0") as outage:
            readers = [start_readers(stack, mount.path / version) for mount in mounts]
            outage.start_s = time.monotonic()
            killed_readers = [reader for mount in mounts for reader in start_readers(stack, mount.path / version).values()]
            time.sleep(1)
            for reader in killed_readers:
                reader.kill()
            deadline_s = time.monotonic() + KILL_DEADLINE_S
            for reader in killed_readers:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    reader.wait(max(0, deadline_s - time.monotonic()))
                if reader.returncode != -signal.SIGKILL and not IS_CONTROL:
                    yield f"{reader.args[2:]}: the exit status after SIGKILL is {reader.returncode}"
            for call, reader in (item for mount_readers in readers for item in mount_readers.items()):
                if (output := reader.communicate(timeout=120)[0].strip()) != CALLS[call]:
                    yield f"{reader.args[2:]}: the output is {output!r}"
        for reader in readers[0].values():
            yield from mounts[0].find_silences(outage, f"process {reader.pid} ", "leader")
        yield from mounts[1].find_silences(outage, "outside this PID namespace", "leader")


run_reproduction(find_violations)

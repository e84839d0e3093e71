"""The lookups of one name queue in the kernel if the mount may not trace their processes. Each must still be killable.

Trigger: the scheduler is down. For each of two uncached files, a process waits for it, and a second one then gets SIGKILL.
Its main thread or another one has opened the file.
Expected: the second ends during the outage, and the first reads the file after it. CONTROL=1 lets the mount trace them.
"""

import signal
import subprocess
import sys
import time

from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import UNTRACING_PREFIX, start_observed_mount
from harness.script import IS_CONTROL, run_reproduction

KILL_DEADLINE_S = 10
CALLS = {"a": "open('a')", "b": "threading.Thread(target=open, args=['b']).start()"}


def find_violations():
    with start_cluster() as cluster, start_observed_mount(cluster, prefix=[] if IS_CONTROL else UNTRACING_PREFIX) as mount:
        directory = mount.path / cluster.create_version(write_files(cluster, dict.fromkeys(CALLS, b"data")))
        directory.stat()
        cluster.send_signal("scheduler-0", signal.SIGKILL)
        readers = []
        for name, call in CALLS.items():
            readers.append(subprocess.Popen(["cat", directory / name], stdout=subprocess.PIPE))
            time.sleep(1)
            source = f"import os, sys, threading; os.chdir(sys.argv[1]); print(flush=True); {call}"
            killed_reader = subprocess.Popen([sys.executable, "-c", source, directory], stdout=subprocess.PIPE)
            assert killed_reader.stdout.readline() == b"\n", "the reader has not started"
            time.sleep(1)
            killed_reader.kill()
            try:
                killed_reader.wait(KILL_DEADLINE_S)
            except subprocess.TimeoutExpired:
                yield f"{call} has survived SIGKILL for {KILL_DEADLINE_S} s"
        cluster.start_processes()
        for reader in readers:
            if (output := reader.communicate(timeout=60)[0]) != b"data":
                yield f"{reader.args} prints {output!r}"


run_reproduction(find_violations)

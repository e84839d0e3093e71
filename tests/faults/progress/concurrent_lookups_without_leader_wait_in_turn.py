"""The scheduler is down, and several processes open the same uncached file of a mount at once, like the ranks of one job.

Expected: with `--wait-for-holders=0`, each gets `EIO` after about 20 s, and SIGKILL ends one that waits.
CONTROL=1 gives each process another file.
"""

import errno
import os
import signal
import subprocess
import sys
import time

from harness.file_tree import start_mount, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, get_parameter, run_reproduction

READER_COUNT = get_parameter("READER_COUNT", 5)
ERROR_DEADLINE_S = 30
KILL_DEADLINE_S = 5
READER_SOURCE = """
import sys
try:
    open(sys.argv[1], "rb")
except OSError as error:
    sys.exit(error.errno)
"""


def start_reader(directory, index):
    return subprocess.Popen([sys.executable, "-c", READER_SOURCE, directory / f"day-{index if IS_CONTROL else 0}.nc"])


def find_violations():
    with start_cluster() as cluster:
        version = cluster.create_version(write_files(cluster, {f"day-{index}.nc": b"1" for index in range(READER_COUNT + 1)}))
        with start_mount(cluster, "--wait-for-holders=0") as mountpoint:
            directory = mountpoint / version
            os.stat(directory)
            cluster.send_signal("scheduler-0", signal.SIGKILL)
            started_at = time.monotonic()
            readers = [start_reader(directory, index) for index in range(READER_COUNT)]
            time.sleep(2)
            killed_reader = start_reader(directory, READER_COUNT)
            time.sleep(2)
            killed_reader.kill()
            killed_at, ended_at = time.monotonic(), {}
            while len(ended_at) <= READER_COUNT and time.monotonic() < started_at + 25 * (READER_COUNT + 1):
                for reader in [*readers, killed_reader]:
                    if reader.poll() is not None:
                        ended_at.setdefault(reader, time.monotonic())
                time.sleep(0.1)
            assert all(reader.returncode == errno.EIO for reader in readers), [reader.returncode for reader in readers]
            durations = sorted(round(ended_at[reader] - started_at) for reader in readers)
            kill_duration = ended_at[killed_reader] - killed_at
            print(f"EIO after {durations} s; SIGKILL took {kill_duration:.1f} s")
            if durations[-1] > ERROR_DEADLINE_S:
                yield f"{READER_COUNT} concurrent calls of open got EIO after {durations} s"
            if kill_duration > KILL_DEADLINE_S:
                yield f"a reader ended {kill_duration:.0f} s after SIGKILL"


run_reproduction(find_violations)

"""Builds and controls `sync_faults.c`."""

import mmap
import os
import subprocess
from pathlib import Path


def build_library(directory):
    library = Path(directory) / "sync_faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_suffix(".c")], check=True)
    return str(library)


class CrashCounter:
    """The counter of all processes that this one starts from now on."""

    def __init__(self, directory):
        path = Path(directory) / "crash-counter"
        path.write_bytes(bytes(4))
        with open(path, "r+b") as file:
            self._value = memoryview(mmap.mmap(file.fileno(), 4)).cast("i")
        os.environ.update(LD_PRELOAD=build_library(directory), CRASH_COUNTER_PATH=str(path))

    def schedule_crash(self, call_index):
        """Kill the process that makes the sync or rename with `call_index`, from 1. With 0, kill none."""
        self._value[0] = call_index

    def is_crash_pending(self):
        return self._value[0] > 0

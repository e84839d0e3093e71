"""After Ctrl-C in a read of a NetCDF-4 file, each later read of that reader can hang forever.

Trigger: another process sends SIGINT at random times, which interrupts a loop of `read_batch`. About one interrupt in some
hundreds arrives just after the lock of the file's handle was acquired, or just before it is released. The script makes up to 120
s of attempts.
Expected: Ctrl-C cancels the call, and the next read returns the stored values. CONTROL=1 ignores the signals.
"""

import itertools
import os
import signal
import subprocess
import sys
import threading
import time

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, PYTHON, get_parameter, run_reproduction

DURATION_S, READ_TIMEOUT_S = get_parameter("DURATION_S", 30 if IS_CONTROL else 120), 20
SENDER = """
import os, random, signal, sys, time
while True:
    time.sleep(random.uniform(0.001, 0.01))
    os.kill(int(sys.argv[1]), signal.SIGINT)
"""
is_interruptible = False


def handle_interrupt(*_):
    """Acts like Python's default handler, once for each interruptible read."""
    global is_interruptible
    if is_interruptible:
        is_interruptible = False
        raise KeyboardInterrupt


def read_until_interrupt(reader, selections):
    global is_interruptible
    try:
        is_interruptible = not IS_CONTROL
        for _ in range(5):
            reader.read_batch("sst", isel=selections)
        is_interruptible = False
    except KeyboardInterrupt:
        return True
    return False


def find_violations():
    with start_cluster() as cluster:
        path = cluster.create_directory() / "a.nc"
        dataset = xr.Dataset({"sst": (("time", "y", "x"), np.random.default_rng(0).random((8, 32, 32), "f4"))})
        dataset.to_netcdf(path, encoding={"sst": {"zlib": True, "chunksizes": (1, 16, 16)}})
        reader = cep.DatasetReader(f"cep://{cluster.create_version(path)}/a.nc")
        selections = [{"time": index} for index in range(8)]
        reader.read_batch("sst", isel=selections)
        signal.signal(signal.SIGINT, handle_interrupt)
        sys.unraisablehook = lambda _: None
        sender = subprocess.Popen([PYTHON, "-c", SENDER, str(os.getpid())])
        deadline, interrupt_count = time.monotonic() + DURATION_S, 0
        try:
            for _ in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
                interrupt_count += read_until_interrupt(reader, selections)
                results = []
                thread = threading.Thread(
                    target=lambda results=results: results.append(reader.read("sst", isel={"time": 0})), daemon=True
                )
                thread.start()
                thread.join(READ_TIMEOUT_S)
                if thread.is_alive():
                    frame = sys._current_frames()[thread.ident]
                    yield f"after interrupt {interrupt_count}, a read hangs in {frame.f_code.co_qualname}"
                    return
                if not (results and results[0].equals(dataset.isel(time=0))):
                    yield f"after interrupt {interrupt_count}, a read has failed or returned other values"
                    return
        finally:
            sender.kill()
            sender.wait()
        assert IS_CONTROL or interrupt_count > 1000, f"only {interrupt_count} reads were interrupted"


run_reproduction(find_violations)

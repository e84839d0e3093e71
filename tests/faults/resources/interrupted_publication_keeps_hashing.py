"""Ctrl-C cancels `Client.publish`, so the process stops reading and hashing the files."""

import os
import signal
import threading
import time

import cep
import psutil
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

# The file is sparse. The control's publication ends before the signal.
FILE_BYTES = 1 << 20 if IS_CONTROL else 64 << 30
MAX_LATE_BYTES = 16 << 20


def find_violations():
    os.environ["RAYON_NUM_THREADS"] = "1"
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with start_cluster() as cluster:
        source, process = cluster.create_directory() / "thetao.bin", psutil.Process()
        with open(source, "wb") as file:
            file.truncate(FILE_BYTES)
        threading.Timer(4, os.kill, (os.getpid(), signal.SIGINT)).start()
        try:
            cep.Client().publish("ocean@v1", source, cluster.cluster_directory / "node-0")
            assert IS_CONTROL, "the publication has returned before the signal"
            time.sleep(60)
        except KeyboardInterrupt:
            time.sleep(10)
        previous_bytes = process.io_counters().read_chars
        time.sleep(5)
        if (late_bytes := process.io_counters().read_chars - previous_bytes) > MAX_LATE_BYTES:
            yield f"the process read {late_bytes} bytes between 10 and 15 s after KeyboardInterrupt"


if __name__ == "__main__":
    run_reproduction(find_violations)

"""A process forks a pool during a download and is killed. Its idle pool worker keeps the lock. Control: it forks before."""

import os
import signal
import subprocess
import sys

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

PROGRAM = """
import concurrent.futures, multiprocessing, os, sys, threading, time, cep
pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
if os.environ.get("CONTROL") == "1":
    pool.submit(os.getpid).result()
threading.Thread(target=cep.Client(download_limit="1MB").download, args=sys.argv[1:]).start()
time.sleep(2)
print(pool.submit(os.getpid).result(), flush=True)
time.sleep(60)
"""


def find_violations():
    with start_cluster() as cluster:
        source, output = cluster.create_directory() / "data.bin", cluster.create_directory() / "output"
        source.write_bytes(os.urandom(20_000_000))
        url = f"{cluster.create_version(source)}/data.bin"
        process = subprocess.Popen([sys.executable, "-c", PROGRAM, url, output], stdout=subprocess.PIPE)
        worker_pid = int(process.stdout.readline())
        process.kill()
        process.wait()
        try:
            print("control" if IS_CONTROL else "rerun", cep.Client().download(url, output))
        except cep.CepError as error:
            yield f"the rerun after SIGKILL raised {error!r}"
        finally:
            os.kill(worker_pid, signal.SIGKILL)


run_reproduction(find_violations)
